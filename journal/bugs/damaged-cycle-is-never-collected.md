# Deleted workspaces that reference each other, and have each lost a pack, are never collected

A model tester restored a child's checkpoint in its parent, removed one pack of each, and deleted everything. Three packs stayed for good, with an alert
and no workspace left to delete.

**Cause.** Only narrowing breaks a cycle of references, and that needs a complete trace.

**Fix.** If a trace meets corruption, and the workspace and all that depend on it are deleted and unpinned, the collector drops its references with no
frontier. Nothing can reach it, now or later.

**Cost.** One bounded scan of the catalog for each corrupt trace.

**Test.** `TestDeletedCycleWithLostPacksIsCollected`. The tester's reproduction passes.
