# With the default image of layers, `df` in a mount shows an empty disk as mostly used, and one `fallocate` beyond the headroom gets `ENOSPC`.

The manual lists both as limits, and a model tester saw 91% on an empty disk.

**Cause.** A reservation file occupies every block that is a hole in the image, so that an accepted write always has space. ext4 counts those blocks as used, and the overlay reports ext4's figures.

**Open.** Neither call passes through the daemon. Offering unallocated blocks would bring back lost writes on a full disk, and allocating the whole disk would leave none for the cache.
For `fallocate` that is the whole choice: ext4 takes the blocks from its bitmaps within the call, so each block that it can give is either allocated in the image or a hole.

For `df`, ext4's source has one input other than its own counts: a project quota, whose limit replaces the total. An image with `quota` and `project` was tried, and did not mount on the test kernel,
which lacks the optional `CONFIG_QFMT_V2`. Such an image would make a host's layers unreadable after a change of kernel. A quota can also only lower the free space, so the figure would remain the headroom.

A device at `layers/` has neither limit.

Test, expected to fail: `TestMountOffersTheFreeSpaceOfItsDisk`.
