# After an import had repaired a workspace, its digest still selected the corrupt checkpoint

A model tester lost a pack of `main@1`, and imported the same files as `main@2`. Reads by the digest gave `corrupt` or `EIO`. No wrong byte was returned.

**Cause.** A digest resolved to the oldest checkpoint that has it, and the catalog does not know that this one is corrupt.

**Fix.** A host marks a publication that stores its files again after a loss: an import's, or [a mount's](unmount-drops-lost-pack.md). The catalog has an index of those, and a digest selects the newest that is retained.
Older commands lack the mark, so their replay is unchanged.

Preferring every import that reuses nothing was rejected. A fork by digest takes the options of the workspace that it selects, so an unrelated first import would change later forks.
An import under a new name without `--base` has seen no loss and is no repair: delete the corrupt workspace then.

**Cost.** One more seek for each resolved digest. While a repair is only staged, a fork by its digest waits for the store, since the older checkpoints are the suspect ones.

**Tests.** `TestDigestOfARepairedImportSelectsTheIntactCheckpoint` and `TestDigestSelectsTheNewestRetainedRepair`.
