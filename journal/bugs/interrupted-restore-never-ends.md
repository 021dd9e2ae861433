# An interrupted restore left a nearly full layer read-only for good

Found by a model tester, in 3 of 3 runs. A layer was at 92% of `max_layer_inodes`, and a control outage interrupted a restore while both versions of its files existed.
The mount stayed `read_only`, and `checkpoint`, `restore` and `unmount --checkpoint` were all `unavailable`.

The restore's extra space ended with its call, or its process, although the staged files remained. The next walk found over 1.5 times the limit, and set an error that nothing cleared.
Only a rollback could free the space, and that needs a writable mount.

- The mount now tells its layer while a restore may have staged files, from its recovery on. No usage makes it read-only meanwhile. It is still restricted at its limit, so a job's opens for writing get `ENOSPC`.
- The error follows the usage. It is set only by a walk that began after the restore had ended, since an older measurement can include deleted files. It ends when a job closes unlinked files that caused it.

Keeping the extra space instead was rejected: a new process does not know its amount, and a restore that starts in a layer that is already read-only would be the same dead end.
Leaving the staging directory out of the walk was rejected because a job can create one of that name.

A job that only creates directories has no bound while a rollback keeps failing. A layer turns read-only one walk later than before.

Tests: `TestCrashedRestoreEndsInANearlyFullLayer`, `TestOverrunIsSuspendedDuringARestore` and `TestOverrunEndsWithItsUnlinkedFiles`.
