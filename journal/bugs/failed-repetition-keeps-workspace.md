# A fork that failed in its repetition left its workspace, if its first try had made a mount

**Found** by a model tester's [campaign](../last-campaign.md), three times. A kill, a reboot or a lost connection cut off a fork whose control socket could not be created. Its repetition failed, and `NAME@0` stayed.
The manual says that a failed fork deletes its workspace. The error said that this one stays. No data was lost.

**Cause.** [The repetition](repeated-fork-lacks-control-socket.md) removed the mount, but kept the workspace on purpose. [Only a try that never had a mount](repeated-failed-fork-keeps-workspace.md) was known not to have been used.

**Fix.** The record's stage `Opening` says that no call has returned the mount. The repetition deletes the workspace if the layer is unchanged, the workspace has no checkpoint of its own,
and the catalog's result of the request id names this mount, or an abandoned try just before it. The check of the head is needed because a power loss can bring the stage back.
The deletion is that of a discard, so the catalog rejects it if another mount has had the workspace.

**Test.** `TestForkThatFailsInItsRepetitionDeletesItsWorkspace` failed before the fix.

**Through a gateway.** Every `limit_exceeded` of a token's fork kept the workspace, because the gateway tries another host after a host's limit. A model tester showed that the token's own `--max-mounts`, which is final, kept it too, in 6 of 6 cases.
Only the host's limit keeps it now. `TestRepetitionOverATokensLimitDeletesTheWorkspaceOfALostReply` shows both.
If every host is full, the workspace stays too, and that is right: by reading `tryPlacement`, the gateway finds the committed fork with no mount, and answers `outcome_unknown`, so the caller repeats the request id.
