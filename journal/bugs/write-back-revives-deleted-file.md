# The write-back restores a file that the host has deleted

## How it showed

A model tester had an isolated job count the rows of a SQLite database in `/tmp`, with `mode=ro`. Meanwhile the host committed 99 rows and closed the database, which deleted its `-wal` and `-shm`.
`run` exited with 0 and named nothing. The old `-wal` was back, and the table had 1 row of 100.

## Cause

An open for writing makes overlayfs copy the file up. The write-back took every upper entry that the host lacked for a new one. That held for symlinks and directories too.

## Fix

overlayfs marks a copy with `trusted.overlay.origin`. Only root reads that, so the runner asks the daemon, 1,024 names at a time, and only for a directory that the host has changed and that lacks one of the job's names.
Such a copy becomes `NAME.tine-MOUNT_ID`, a conflict path. If the daemon does not answer, every entry there counts as a copy.

A file that the job has renamed is a copy at a name that the host lacks, too. Its merged inode number is that of its original. If the write-back itself removes or rewrites that original, the host had not touched it,
and the conflict entry is renamed to the job's name.

## The same mistake elsewhere

A file that a host process has open for writing, but has not written since the job's start, counted as unchanged unless it was in a subdirectory. A job could so remove the journal of a live database directly in `/tmp`.
Such a file now counts as changed.

## Alternatives and wrong guesses

| Option | Why not |
|---|---|
| Compare the merged and the upper inode number, which needs no root | overlayfs reports the original's number only while that has exactly one link, so not after its deletion |
| Skip a copy whose mtime precedes the job | `tar x`, `cp -p` and `mv` make such files too, and SQLite does write to `-shm` |
| Mount with `userxattr` | A tmpfs has user attributes only from Linux 6.6 on, and a symlink has none |

## What remains

overlayfs does not mark the copy of a file with hard links, so that one is [still restored](write-back-revives-hard-link.md) if the host deletes that name.

## Cost

Medians of the time from the command's end to the exit of `run`, old and new binary alternately on a busy machine, with the lock of [the other fix](concurrent-write-backs-discard-output.md) and a changed `TMPDIR`:

| The job | Runs | Before | After |
|---|---|---|---|
| Creates one file | 20 | 30 ms | 39 ms |
| Removes 10,000 files | 3 | 0.91 s | 1.05 s |
| Creates 10,000 files | 3 | 6.4 s | 5.7 s |

A job that only reads such a database leaves two conflict files. Fork, mount and checkpoint are unchanged.

## Tests

`TestWriteBackDoesNotRestoreWhatTheHostHasRemoved` and `TestWriteBackLeavesAFileThatTheHostHasOpenForWriting` in `test/recipes`, and `TestEveryEntryMayBeACopyIfFindCopiesFails`.
