# With the default image of layers, `df` in a mount shows an empty disk as mostly used, and one `fallocate` beyond the headroom gets `ENOSPC`.

The manual lists both as limits, and a model tester saw 91% on an empty disk.

**Cause.** A reservation file occupies every block that is a hole in the image, so that an accepted write always has space. ext4 counts those blocks as used, and the overlay reports ext4's figures.

**Open.** Neither call passes through the daemon. Offering unallocated blocks would bring back lost writes on a full disk, and allocating the whole disk would leave none for the cache.
A device at `layers/` has neither limit.

Test, expected to fail: `TestMountOffersTheFreeSpaceOfItsDisk`.
