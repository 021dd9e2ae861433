# A restore deleted a file that a job renamed over an unchanged one of a removed directory, in the instant before that one's deletion

**Found** by a model, by reading [the clean-up](restore-deletes-write-in-working-directory.md). Only a test that pauses the daemon there has shown it.

**Cause.** A file of the base was checked with `lstat` and then unlinked by name. A lease stops writers between those two system calls, but not a `rename` by a job whose working directory is there.

**Fix.** While it unlinks a directory's files of the base, the restore sets the append-only flag on the layer's own directory, below the overlay. Deleting a file of the base only adds a whiteout there, which that flag allows.
Deleting or replacing a job's file does not get past it. So the kernel decides, under the directory's lock, and the `lstat` is gone.

| Option | Verdict |
|---|---|
| Move the file away first, as for the layer's files | It copies the file up, so removing a directory would fetch and write all of it. Now the fallback, and the way for hard links, which any removal copies up |
| The immutable flag | No. It stops the whiteout too, which is why flags were first dismissed |
| Copy the file up empty, with `O_TRUNC` | No. A reader's descriptor would show the empty file |
| The append-only flag on the upper directory | Chosen |

The flag is read back through the overlay's descriptor, which proves that a job has not moved the directory. It outlasts a crash, and after a reboot the overlay's inode has a copy, so the repeated clean-up clears both.
One `ioctl` sets all flags, so a lock keeps this change from undoing a read-only switch.

**Cost.** About eight system calls for each removed directory, and one fewer for each file. A job's `rename` or `unlink` in such a directory gets `EPERM` while its files are being deleted.

**Tests.** `TestRestoreKeepsARenameOverAFileOfTheBaseThatItDeletes` lost the file before the fix, and now renames both before and during the protection. `TestCrashAmongTheUnlinksOfARestoreLeavesNoFlag` kills the worker and the daemon there.
