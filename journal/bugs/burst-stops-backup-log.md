# A burst of checkpoints stops the backups' log

**Found** by a model tester. **Open.**

**How it shows.** Jobs saved 4 MB/s for 26 s to a healthy store of 1.5 MB/s that served one request at a time. A restore 70 s later lacked 29 s of another workspace's checkpoints.

**Cause.** The bundle writers keep up to 20 s of work queued in the store. A segment of the log needs four requests in series, and each waits behind that queue.

**The attempt, which is undone.** When the log was late and a bundle write had run for 2 s, the [window](slow-store-backlog-never-drains.md) fell to 1 MiB, or one object. It was restored if that halved the throughput.

| Window | Highest age of the newest backed-up change | Lost at the end | Staged at the end |
|---|---|---|---|
| Shrinks only after a timeout, as it does today | 38 s | 2 s and 13 s in two runs | 44 MB |
| Also yields to the log | 13 s, and mostly under 8 s | 2 s | 4 MB |

That still exceeded the promised 10 s: one object takes that store 2.7 s, and each request of a segment can wait for one.

A model reviewer then saw that a store with 0.5 s a request meets the same condition in every round, however fast it is. The throughput was compared with that before the throttle, which is near 0 after a light load.
So the throttle could last for ever: with 0.6 s a request and 2 MB/s, the lag was 49 s after 80 s, and growing. Without the throttle the oldest staged pack stays at 3 s.
Ending each throttle after 10 s would still keep checkpoints from a healthy store for the whole of the promised time.

**Wrong guess.** The window alone seemed to fix this, since the tester's script passed once. That script looks at one moment, and a sample in each second showed the 38 s.

**What a fix needs.** A measure of the store's queue that does not count its latency, and smaller objects while that queue is long.

**Test.** `TestBackupLogKeepsUpBehindABurstOfBundles` is expected to fail.
