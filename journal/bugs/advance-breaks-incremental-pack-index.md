# An advance deleted packs that an incremental multi-pack-index listed

Found by a model tester: `git fsck` failed with "failed to load pack". The advance kept old packs for `multi-pack-index`, and did
not know `multi-pack-index.d`. It now keeps them for both, and under `extensions.preciousObjects`, which forbids any deletion. The
cost is the space of those packs.

Test: `TestAdvanceKeepsThePacksOfAnIncrementalIndex`. The tester's reproduction passes.
