# The fault suite reported a fenced checkpoint that a catalog restore had undone

`TestCatalogRestoreUnderLoad` failed in 4 of 84 runs with random delays at the failpoints: a checkpoint "was rejected with fenced, but published".

**Cause.** The checker's. The call committed, another agent's `log` showed the checkpoint, and the servers were killed before the reply. The restored catalog predated the mount, so the host rightly said `fenced`.
In the history that survives, the call changed nothing. The checker already let a restore lose an acknowledged call, but not one whose reply was lost.

**Fix.** The rule exempts only a call that ends after the kill of the servers and is `fenced` by the restore, and only if no operation after the restore sees its checkpoint.
A second reviewer, a model, agreed that the old rule was wrong, and had both exemptions of this page narrowed.

**Test.** Four cases of `TestExemptionsCoverOnlyTheirCases`. If the checkpoint outlasts the restore, or the call was fenced earlier or by a takeover, the rejection is still a violation.

## A fork whose base went with the servers

In one of those runs an agent also never finished. Its fork of a staged checkpoint had committed just before the kill, so the copy of the staged packs failed, and the restored catalog had neither that checkpoint nor the mount.
The fork returned a mount in the state `fenced`, whose reads gave `EIO`, and the agent repeated its first scan for ever.

A restore may lose recent checkpoints, and no byte was wrong. An error would be a better reply than a fenced mount, but the host cannot tell a forgotten checkpoint from a trimmed one at that step, and may learn of the fencing only after it.
The agent now discards a mount only if its base was staged, no scan of it has ever succeeded, and one has failed after a restore fenced it. It cannot check that the base is really lost. `TestAgentStopsScanningOnlyAMountWhoseBaseARestoreHasLost` has the cases.
