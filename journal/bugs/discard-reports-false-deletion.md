# `Discard` with `delete_workspace` succeeded and left the workspace

**Found** by a model tester. A lease had expired and resumed, the worker restarted in a partition, and the job discarded its mount and repeated that afterwards.

**Cause.** A restarted worker had the mount's first epoch. The catalog's `not_found` for that epoch counted as "another mount has had it". `status` showed the old epoch too.

**Fix.** The deletion [names the mount](reaper-deletes-unmounted-workspace.md), not an epoch. The hint that holds a mount's head now holds its epoch too.

**Cost.** None.

**Test.** `TestDiscardDeletesItsWorkspaceAfterANewEpochAndARestartInAnOutage`. The tester's reproduction passes.
