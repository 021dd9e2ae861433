# The fault suite reported a fenced checkpoint that a catalog restore had undone

`TestCatalogRestoreUnderLoad` failed once in about 80 runs with random delays at the failpoints: a checkpoint "was rejected with fenced, but published".

**Cause.** The checker's. The call committed, another agent's `log` showed the checkpoint, and the servers were killed before the reply. The restored catalog predated the mount, so the host rightly said `fenced`.
In the history that survives, the call changed nothing. The checker already let a restore lose an acknowledged call, but not one whose reply was lost.

**Fix.** The rule exempts only a call that overlaps the restore and is `fenced` because of it, and only if no operation after the restore sees its checkpoint.

**Test.** Three cases of `TestExemptionsCoverOnlyTheirCases`. If the checkpoint outlasts the restore, or a takeover has fenced the call, the rejection is still a violation.
