# A call that committed just before the catalog was lost reported success after its host had met the restored catalog

A model tester killed all servers during an `unmount --checkpoint`, and restored a backup within 10 s. The unmount, which was waiting to release its lease, then acknowledged a checkpoint that the catalog lacked.

**Cause.** Only a [repeated request id](known-recover-loses-checkpoint.md) was checked against a later generation of the catalog, not a first reply.

**Fix.** If the generation has changed during a call, its reply is checked in the same way. If the catalog lacks the result, the call gives `outcome_unknown`, and its repetition says what was lost.

**Limits.** The checkpoint itself is lost, like any that is newer than the backup. Its layer was deleted when the earlier catalog had confirmed it.

**Cost.** Up to three reads for a call that spans a restore.

**Test.** `TestCallThatOutlastsARestoreAcknowledgesNoLostCheckpoint`.
