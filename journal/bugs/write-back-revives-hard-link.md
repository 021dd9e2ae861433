# The write-back restores a hard link that the host has deleted

This bug is open. It is the remainder of [a fix](write-back-revives-deleted-file.md) of a model tester's find.

**How it shows.** An isolated job opens a file in `/tmp` for writing, and the file has a second name. The host deletes the first name while the job runs. At the job's end that name is back, and `run` reports no conflict.

**Cause.** The write-back tells a copy from a new file by `trusted.overlay.origin`. Without its index, overlayfs does not set that on the copy of a file with hard links. The fix's entry has the other tests that were considered.

**Attempt.** An overlay with `index=on`, tried by hand on ext4, does mark the copy. But it also shows a write through one name under every other, and gives those no upper entry.
After `echo job >>c; rm c`, the other name `d` had the line, and the upper directory only a whiteout. The write-back would lose that write without a word unless it searched the host's whole directory for other names, which is worse than a restored name.

Two more options fail by reading. A whiteout after a trial removal shows the lower directory's present state, not its earlier one. A flag that copies inherit from the work directory also passes to copied directories, and from those to new files.

**Mitigation.** `--share` for that directory.

**Test.** `TestWriteBackDoesNotRestoreAHardLinkThatTheHostHasRemoved` is expected to fail.
