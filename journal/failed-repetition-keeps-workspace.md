# A fork that fails in its repetition leaves its workspace, if its first try had made a mount

**Found** by a model tester's [campaign](last-campaign.md), three times. A kill, a reboot or a lost connection cut off a fork whose control socket could not be created. Its repetition failed, and `NAME@0` stayed.
The manual says that a failed fork deletes its workspace. The error says that this one stays. No data is lost, and `delete` or `--ttl` removes it.

**Cause.** [The repetition](repeated-fork-lacks-control-socket.md) removes the mount, but keeps the workspace on purpose. [Only a try that never had a mount](repeated-failed-fork-keeps-workspace.md) is known not to have been used.

**Open.** No fix was built: it came too late to test a new way of deleting a workspace. `TestForkThatFailsInItsRepetitionDeletesItsWorkspace` is expected to fail.
