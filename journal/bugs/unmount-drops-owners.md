# An unmount drops owners and FIFOs with only a warning

**Found** by a model tester, and left by [the fix for extended attributes](unmount-drops-metadata.md). **Open.**

**How it shows.** After `chown 4242 base; mkfifo fifo`, `unmount --checkpoint` and `mount`, the file belongs to the mount's owner, and the FIFO is gone. No file's contents are lost.

**Cause.** A snapshot has no field for an owner, and no type for a FIFO.

**Why the present format allows no fix.** An unmount can only keep the layer or drop it. An owner that a job has chosen and one that `tar` has set for root come from the same system call, and leave the same inode.
So any rule that rejects the first also fails each run in which root unpacks an archive. The same holds for a FIFO that a killed `make` has left.
Keeping such layers without an error would fill the disk, and no other host could use them.

Storing both would fix it. That needs a new tree format, and a rule for a fork by another user, who could otherwise get a setuid file of root: see [the design](../unsaved-metadata.md).

**Test.** `TestUnmountKeepsOwnersAndFIFOs` is expected to fail.
