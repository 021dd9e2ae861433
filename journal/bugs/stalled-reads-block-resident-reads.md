# Reads that waited for the store blocked another fork's resident reads for 90 s

Found by a model tester: with the store paused, one job had 1,000 threads on files that only the store had.

Those fetches held all 256 of the cache's slots, so a fetch that a peer could have served waited behind them. A fetch that has run for
a second now frees its slot, up to 4,096 of them. A burst of 1,000 thus delays others once, for about 3 s. Freeing the slot when the
fetch reaches the store was rejected, because the host often cannot know: the block's owner is a peer, which waits in its place.

The other suspect was the limit of 512 background requests in FUSE. It was a wrong guess: a test with 600 stalled readers saw all
of their requests arrive with no change to it, so that test was dropped.

Test: `TestStalledFetchesDelayAnotherOnlyBriefly`, which fails without the fix. In the tester's reproduction the slowest resident
read now takes under 0.1 s.
