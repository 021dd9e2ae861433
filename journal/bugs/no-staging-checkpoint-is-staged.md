# A checkpoint of a `--no-staging` mount is staged, and a recovery loses it

Found by a model tester, in code that was never released. In its random run, 8 of 72 such checkpoints were acknowledged as staged. After the loss of a host and `cluster recover`, a directed run had its head rolled back.

**Cause.** A checkpoint is staged while anything that it builds on is. Since [staged heads became usable](../staged-heads.md), every fork, mount and restore took one at once. `--no-staging` only governed the mount's own packs.

**Fix.** With that option those three calls wait for the store, as in 0.3.0. The mount also shares no object with a checkpoint of another workspace that was staged when it was published.
Making the checkpoint wait after its publication was rejected, because a timeout would then follow a call that has committed.

**Cost.** Such a call waits for a flush if its source is under 1.5 s old, and fails in a store outage.

Test: `TestMountWithoutStagingBuildsOnNoStagedCheckpoint` has the three calls. The sharing was found by reading, and has no test.
