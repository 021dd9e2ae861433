# After `chattr +a` on a mount's root and one restore, no checkpoint succeeded

Found by a model tester, as a variant of [immutable-file-blocks-checkpoints](immutable-file-blocks-checkpoints.md). The staging
directory could be created in that root but not removed, and the `EPERM` passed for the read-only switch. The plan now checks the
root's flags too.

By reading, a flag on an unchanged file that only needs a new mtime would have failed every restore. Such a file now keeps its
mtime, with a warning.

Test: `TestRestoreHandlesFlagsOnEntriesThatStay`, which fails without either check. The tester's reproduction passes.
