# After a machine's crash with a fork or a mount in flight, that workspace does not expire until an operator removes a `replaced-…` id

This bug is open. Nothing is lost. A model tester pointed out that this cost of [the fix for stalled originals](clone-releases-trimmed-base.md) is a leak under default settings.
Selections skip the workspace too. `tine delete NAME` works, a scheduled `remove-host --lapsed-for` ends the leak, and an alert fires after 30 days.

**Cause.** A new instance does not claim the mount. That is all that the catalog receives from a clone too, whose stalled original has the mount, with unsaved changes.

**Attempts.** Both answers were built. Ignoring such a mount, as format version 3 does, passes this bug's test and fails `TestWorkspaceOfAStalledOriginalDoesNotExpire`: acknowledged checkpoints of a workspace in use are deleted.
The leak was kept, because the loss is worse.

**Why no rule gives both.** Take a copy of the disk just after the fork's lease. In one run the machine loses power then. In the other it finishes the fork, its job writes, and it stalls.
The daemon that starts on that disk sends the same messages in both, and the original sends none.

**Not built.** The host could record each mount id before its lease, and report those that it never finished. That would release a mount wrongly only for a copy that was taken during its fork, and costs a flush or a new field of the request log for each fork.

**Test.** `TestWorkspaceOfAMountThatARebootInterruptedExpires` is expected to fail.
