# For up to 3 s after a store outage, a job could get `EIO` from the healthy store

A tester's reproduction of [another bug](ancestor-fork-wrong-error-in-outage.md) failed once under load: a fork of an ancestor commit was `unavailable` after 0.2 s, although the store was back. A model found the cause by reading.

**Cause.** [Repetitions of a failed read](lookup-waiters-unkillable.md) get a quarter of the previous timeout each, down to 1 ms, for 3 s. That is meant for the requests that wait in the kernel, but a new request got it too.
In the outage git had read its pack file until it gave up, and the next git needed the same file.

**Fix.** Waiting requests follow each other at once. So a request waits at least as long as the time since the last failure, and after a gap of 1 s it has the whole timeout.

**On a real cluster,** with MinIO paused and 100 ms of latency, four reads of one file failed. A fifth, 1 s after the store's return, got `EIO` without the fix and succeeded with it, in one run each.
The failed fork itself was not repeated.

**Not chosen.** Forgetting a failure once any read succeeds: cached reads succeed in an outage too. A job that retries with no gap can still get `EIO` for the rest of those 3 s, as it did just before.

**Test.** `TestReadAfterAnOutageWaitsForTheStore`, on a virtual clock, fails without the fix.
