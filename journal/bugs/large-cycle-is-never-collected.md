# Deleted workspaces that reference each other, and have large frontiers, are never collected. Fixed.

A model tester had two forks of a tree of 45,000 directories edit all 450 parent directories, and reuse each other's outputs. With every workspace deleted, the store kept 8 packs of 32 MB,
`tine gc` reported nothing, and no command could name what was left.

**Cause.** Only narrowing breaks a cycle of references, and it was skipped if the frontiers took over 4 MiB, which is about 40,000 foreign trees.

**Fix.** If the frontiers do not fit, and the workspace and all that depend on it are deleted and unpinned, the collector commits no frontier, as it does [after corruption](damaged-cycle-is-never-collected.md).
Splitting frontiers over several commands would let live workspaces narrow too, but needs a new state in the catalog.

**Cost.** One bounded scan of the catalog for each such trace. A cycle that an earlier release has left is not queued again, so it stays.

**Test.** `TestDeletedCycleWithLargeFrontiersIsCollected`, with frontiers of the real size. The tester's reproduction ends with an empty store.
