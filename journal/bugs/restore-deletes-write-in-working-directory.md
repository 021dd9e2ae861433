# A restore deleted a file that a job had just created in its working directory

Found by a model tester: 30 of 450 randomly timed writes succeeded, and were then in neither the mount nor a checkpoint.

## Cause

A restore moves a removed directory into a private slot, checks it there once, and then deleted it like `rm -r`. The design
assumed that no job reaches a slot. A working directory, or an open one, moves along with it.

## Options

| Option | Verdict |
|---|---|
| Reject the restore if a process uses the directory | No. An idle shell would block a rollback, and a scan of `/proc` races with `fork` |
| Make the slot root's, with mode 0700 | No. Jobs can be root |
| Make the slot immutable | No. The flags must be cleared before the deletion, which opens the window again |
| Check each entry again as it is deleted, and remove only empty directories | Chosen |

A check before `unlink` still loses an editor's `rename` over that name. So a file of the layer is checked, moved to the staging
directory, and deleted only if it is unchanged and has no writer. Its name there holds the checked mode, size and mtime, so that
a new worker can finish the step without keeping an untouched file as a conflict. The journal is renamed instead of deleted,
because the clean-up now needs its paths. Whatever remains of a slot returns to its path. A rollback deletes its slots in the same way.

The first version failed the random restores: deleting one name of a hard link changed the ctime under the concurrent hash of
another, which was then kept as a job's write. Whatever the concurrent pass leaves now gets a second, serial one.

## What remains

Reading showed two gaps, and tests then confirmed both. [A rename over a file of the base](restore-unlinks-renamed-file.md) and
[a clean-up that failed or was fenced](failed-clean-up-hides-write.md) are fixed.

## Cost

About ten more system calls for each deleted file. No file is hashed again unless its ctime has changed.

Test: `TestRestoreKeepsWritesInARemovedWorkingDirectory`, which fails on 8467e9d. The tester's reproduction passes.
