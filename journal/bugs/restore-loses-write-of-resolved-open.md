# An `open` that had resolved its path before a restore's exchange got the deleted file, and its writes were lost

The [fix for waiting opens](restore-loses-write-of-pending-open.md) left this case, since no interface shows such a thread. A model that [checked the journal's admissions](../suspected-bugs.md) took it up.

**How it showed.** An `O_PATH` descriptor holds what such a thread holds. Opened again for writing after the restore, it took writes with no error.
A job at idle priority that opened a file in a loop did not meet the window in 359 restores on an overloaded machine, so it is rare.

**Cause.** The kernel opens an unlinked inode like any other. A file that the restore had exchanged by itself was also deleted on the evidence of an earlier check.

**Fix.** The thread need not be seen. The restore holds a read lease on each file from its last check to its deletion, and then makes the layer's unlinked inode immutable. An earlier open keeps the file, and a later one fails with `EPERM`.
A file with another name stays writable. One that only the base had cannot be copied up once it is deleted, so its open failed before too.

**Cost.** Up to three more opens and one ioctl for each file that a restore deletes from the layer. Restores that deleted 6,000 files took 2.9 to 3.9 s with the fix and 2.9 to 4.4 s without, on an overloaded machine. A process that has such a file open for reading can no longer change its mode or times.

**Test.** `TestOpenThatResolvedItsPathBeforeARestoreLosesNoWrite` fails without the fix.
