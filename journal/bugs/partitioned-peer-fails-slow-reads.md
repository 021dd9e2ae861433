# One host's partition still gave `EIO` on healthy hosts if the store was slow

A model tester found that [the first fix](partitioned-peer-fails-healthy-reads.md) was incomplete. With 7 s for each GET, 12 to 17 of 50 reads on the healthy host failed, most after 21 s.

**Cause.** A probe starts 5 s after the last one ended, whose result expires after 10 s. The expired result also took its latency along, so the running probe got 5 s instead of 14, and the peer's failure counted as an outage.

**Fix.** Each probe gets its timeout when it starts: twice the latency of the last one if that succeeded, however long ago, and at least 5 s. A longer validity would not have covered a probe that starts after a pause.

**That was half of it.** The simulated fleet passed, and the real one still failed 4 to 7 reads, all at 41 s. The third probe had then run for 14 s while the store served other requests, evidently queued behind the reads that the second one had released.
So a probe's timeout also starts again whenever the store serves the host. All 50 reads now succeed, within 57 s (2 of 2 runs).

**Cost.** If an outage follows a slow probe, reads wait for the next probe for up to twice that latency, or until it fails.

**Not changed.** If a host's first probe, or one after a fast probe, has run for over 5 s when the peer fails, and the store has served the host nothing in the last 5 s, the read fails. That looks the same as an outage.

**Tests.** `TestPartitionedPeerFailsNoReadOfASlowStore` and `TestQueuedProbeIsAwaitedWhileTheStoreServesOtherRequests`.
