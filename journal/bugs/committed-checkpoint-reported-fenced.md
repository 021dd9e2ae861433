# The repetition of a committed checkpoint gave `fenced` after `remove-host --lapsed-for`

**Found** by a model tester, who dropped the reply of a checkpoint and removed the expired host before it returned.

**Cause.** `ConfirmLease` took the workspace from the mount's row, and skipped the lookup of the request id if that row was gone.

**Fix.** The host sends its workspace's id. Restore and advance use the same call.

**Cost.** None.

**Test.** `TestCheckpointIsFoundAfterItsMountHasLostItsRow`. The tester's reproduction passes.
