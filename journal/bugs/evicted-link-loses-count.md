# With inodes of 256 bytes, a hard link that is evicted just after `ENOSPC` can still lose an edit

This is what remains of [an earlier bug](full-layer-reverts-hard-link-edit.md), found by reading its fix. It needs an image of release 0.3.0, or a device at `layers/` with the default inode size.

**Cause.** A copy-up in a full layer leaves an index entry with no link count, which the daemon adds within about 250 ms. If the kernel evicts the overlay's inode before that, and the job then changes the file,
overlayfs stores a count of one name. Removing that name reverts the others. The window is longer with a large index, and while no worker runs. A wrong count that release 0.3.0 has stored stays too.

**Open.** ext4 cannot enlarge the inodes of a mounted filesystem, gives an attribute's block no reserve, and lets no daemon act between the two steps of a copy-up. The mount option `debug_want_extra_isize` frees too few bytes for long counts.
Recomputing each count from the base's visible names would repair stored counts at the next mount, but not a mounted overlay; that has not been tried.

The remedy is a volume with inodes of 512 bytes: delete `shared.img` while the stopped daemon has no mounts, or format the device with `mkfs.ext4 -I 512`.

Test: `TestHardLinkKeepsItsCountIfItIsEvictedBeforeItsRepair` stops the daemon's periodic check, and is expected to fail.
