# After a disk failure had rolled a layer back, `restore` succeeded, and its checkpoint "before restore" lacked a finished write.

A model tester showed it with a full thin disk, and saw by reading that `advance` does the same, and that `host drain --unmount` removes such a mount and tells nobody. Release 0.2.0 has the fault too.

**Cause.** Only `checkpoint` and `unmount` read [the marker of a rollback](run-saves-rolled-back-layer.md).

**Fix.** A restore or an advance that has not begun fails once with `corrupt`, before it saves. A drain saves first, since its host may be about to go. If no client has been told yet, it then keeps the mount,
and fails with `unsaved_changes`, which names the mount and the cause. A drain with another request id goes on.

The drain has a marker of its own. With the client's, an operator's drain would use up the error of a job that is still running.

**Cost.** After a disk failure, a host needs a second drain.

**Test.** `TestFirstRestoreAdvanceOrDrainAfterARollbackFails`.
