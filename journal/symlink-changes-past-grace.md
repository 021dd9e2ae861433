# Without the BPF deadline, a symlink's mtime and owner can be changed after the grace window while a file is open for writing.

A model tester tried 733 changes in read-only mounts, and only these succeeded.

**Cause.** With a writer the superblock cannot become read-only, so the switch uses ext4's immutable flag, which a symlink cannot take.

**Open.** These were considered, from the kernel's interfaces:

- The flag needs an ioctl on an open file, and a symlink cannot be opened.
- A mount's own read-only attribute is refused with a writer, as the superblock's is.
- A read-only bind mount over the path misses every process that is already inside, and every container.
- Undoing such changes later would lose a change that had succeeded.

The change stays local, and is published only under a valid lease.

Test, expected to fail: `TestSymlinkCannotChangeAfterTheGraceWindow`. The tester's reproduction still fails.
