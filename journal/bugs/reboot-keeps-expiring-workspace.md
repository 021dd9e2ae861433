# After a machine's crash with a fork or a mount in flight, that workspace did not expire until an operator removed a `replaced-…` id

**Found** by a model tester, who pointed out that this cost of [the fix for stalled originals](clone-releases-trimmed-base.md) was a leak under default settings. Selections skipped the workspace too. Nothing was lost.

**Cause.** A new instance did not claim the mount. That was all that the catalog received from a clone too, whose stalled original has the mount, with unsaved changes.

**Attempts.** Ignoring such a mount, as format version 3 does, passed this bug's test and failed `TestWorkspaceOfAStalledOriginalDoesNotExpire`: acknowledged checkpoints of a workspace in use were deleted.
So the leak was kept at first, because the loss is worse.

**Fix.** A mount is [provisional until its host has recorded it](reboot-leaks-pins.md), and no job gets it before. The new instance releases such a mount, and its workspace then ages as any other.

**Test.** `TestWorkspaceOfAMountThatARebootInterruptedExpires`.
