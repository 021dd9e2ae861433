# After a failed disk write, `tine run` exited with 0 and said "saved", although the job's output was gone.

A model tester filled a thin disk for a moment under another mount's write. Release 0.2.0 has the fault too.

**Cause.** A failed volume returns to its last commit, as after a power loss. But a power loss ends the job, and this does not. Only layers with possibly zeroed blocks were marked,
so one that had lost whole changes came back as healthy.

**Fix.** A mount that returns from a failed overlay gets a marker in the runtime directory, which needs no working disk and ends with the boot. Its next `checkpoint` or `unmount` fails with `corrupt`,
as the next `fsync` does after a failed writeback. A repeat of that request id fails too, since the reply may have been lost; another id goes on. The job's `tine run` has a marker of its own, so it exits with 125 whoever else was told.
Autosave acknowledges nothing to the job, and goes on.

A second model tester then stopped the daemon while the disk was failing. A stop detaches the overlays, so the next start had no evidence. A stopping worker now syncs every layer, and writes the markers if that fails.

[A restore, an advance and a drain](restore-hides-rollback.md) report it too.

That left a stop whose sync outlasts the supervisor's timeout of 10 s and then fails: the worker is killed, and records nothing. So the evidence is now inverted. A marker precedes each detach,
a successful sync removes it, and the next start takes one that remains for a rollback. That alone would report a failure after every slow stop. So the supervisor, which holds the shared volume mounted
and syncs it in its last seal, removes the markers of that volume's layers too. A volume that it has mounted anew proves nothing.

**Option that lost, by reasoning.** Comparing each layer before and after the remount would spare those that lost nothing. But a lost overwrite changes no metadata, and a volume that has shut down cannot be read.

**Cost.** After a disk failure one call fails for each mount of that volume, also if it lost nothing. `TestMountsReturnAfterTheirJournalAborts` and `TestMountReturnsOnceItsImageCanBeOpened` now expect that.
It also fails with a healthy disk if the whole daemon is killed during a stop, or if only the worker is and the mount has `--max-bytes`, whose image the supervisor does not hold.

Tests: `TestFirstSaveAfterARollbackFails`, `TestRunFailsAfterARollbackThatAnotherCallerWasToldOf`, `TestFirstSaveFailsAfterADiskFailureDuringAStop`,
`TestKilledStopReportsARollbackOnlyIfTheDiskHasFailed`.
