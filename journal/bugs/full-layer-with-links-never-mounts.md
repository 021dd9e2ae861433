# A full layer with thousands of changed hard links could not be mounted

Found by a model tester, in 5 of 5 runs. A job removed one name each of 4,000 hard links and filled its layer. After a reboot every mount failed with `ENOSPC`.

Before a mount the daemon gives each entry of the overlay's index a second name, so that the kernel cannot delete it if the lower filesystem dies meanwhile. Those names had 66 characters,
and used up the 256 KiB that the volume lends for the kernel's work directory. The code also went on after `ENOSPC`, which left the remaining entries unprotected; a model reviewer had noted that.

The names are now decimal numbers, which take 16 bytes instead of 76, and the volume lends 48 bytes more for each entry. Its reserve of a sixth covers that. A mount that cannot hold every entry fails, and is repeated.
Short names alone would only have moved the limit: with no more space, 16,000 entries still failed.

A mount of a layer with no index does no more work. Tests: `TestFullLayerWithManyChangedLinksIsMounted` and `TestHoldFailsUnlessEveryEntryGetsASecondName`.
