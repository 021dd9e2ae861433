# The critical alert ended once the staging files were full. Fixed.

A model tester filled the files in a store outage, with a real Prometheus. `TineStagingNearlyFull` fired after 60 s, and had resolved after 150 s, while checkpoints were rejected. The status said "full in 400 s".

**Cause.** Both extrapolate the growth, and a full file stops growing just below its capacity. [An earlier fix](status-shows-time-left-in-full-staging.md) had corrected the status for under 1 MiB of free space,
but not the alert, nor the status when larger packs are rejected with more than that free.

**Fix.** A server counts the packs that it rejects for lack of space. The alert also fires while that count has risen in the last 10 minutes, or the file is 95% full, provided that a pack has waited for 30 s.
The status has no time left from a rejection by the leader until the store takes the oldest pack.

**Cost.** One metric.

**Tests.** A case in `deploy/monitoring/alerts_test.yml`, and `TestNoTimeRemainsAfterARejectionUntilAFlush`.
