# A rollback of one file failed with `no_space`, and left the layer without free space or inodes

A model tester showed it in two ways, in a `--max-bytes 128MiB` fork of a directory import whose job had edited one old file. One fork had 6,000 newer files and 2,000 free inodes.
The other had 24 MiB free, and 2,500 newer files with four directories each. The failed restore could not undo its copy-ups, and the job could not delete them.

**Cause.** Unchanged files get [new mtimes](restore-stale-in-large-mount.md), and so copy-ups, within half of the free space. That estimate left out inodes, and the directories that a copy-up creates:
it gave 10 MiB where 48 MiB were needed. The mistake was old, but a large mount copied at most 512 files until the search covered all of it. The limit for those 512 counted only their content.

**Fix.** One counter serves all three limits. It counts a block and an inode for each file and each directory above it, against half of what the restored files leave.
A restore whose copies do not fit succeeds with the warning, as before the wider search. That is the cost: some that were exact by a narrow margin now warn.

Taking `ENOSPC` of such a copy as "too large" was not built. The layer would be full by then, for good. A job that fills the other half during the restore can still make it fail.

**Tests.** `TestCopiesForNewTimesLeaveHalfOfTheFreeSpace` fails without the fix. Both of the tester's scripts pass.
