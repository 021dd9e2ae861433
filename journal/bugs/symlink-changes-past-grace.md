# Without the BPF deadline, a symlink's mtime and owner could be changed after the grace window while a file was open for writing.

A model tester tried 733 changes in read-only mounts, and only these succeeded.

**Cause.** With a writer the superblock cannot become read-only, so the switch uses ext4's immutable flag, which a symlink cannot take.

**Options that lost.** `file_setattr` needs no open file, but gave `EOPNOTSUPP` for a symlink on Linux 7.3. By reasoning: a mount's own read-only attribute is refused with a writer,
a read-only bind mount misses every process that is already inside, and undoing the changes later would lose some that had succeeded.

**Fix.** The overlay has immutable flags of its own, in the attribute `trusted.overlay.protattr`, which a symlink can have. It reads that only when it loads the inode. So the switch sets the attribute,
and then reconfigures the superblock with no change, which evicts the unused inodes. With jobs that called `lchown` in a loop, one eviction missed the symlink in 9 to 12 of 30 switches, and 32 evictions in none.

The reverse has the same race, and a miss there would leave a symlink that cannot be deleted. So the way back checks every symlink, and repeats the eviction in the background until none is immutable.

**Left.** A symlink that a process holds with `O_PATH`, or watches with inotify and `IN_DONT_FOLLOW` as a model tester showed, cannot be evicted. Held across the switch, it stays changeable. Held across the way back, it stays immutable until at most 4 s after it is released.

**Cost.** One attribute for each symlink of the layer, and a walk of its directories, in a switch by flags.

Tests: `TestSymlinkCannotChangeAfterTheGraceWindow`, `TestSymlinksCannotChangeBesideAWriter`, `TestSymlinkThatIsHeldOpenBecomesMutableOnceClosed`.
