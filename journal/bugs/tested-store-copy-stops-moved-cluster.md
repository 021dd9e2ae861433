# After a move to a store copy that a test restore has used, the servers advise erasing the only catalog

A model tester checked a copy of the store with a test restore, and then moved the cluster to that copy. No server served, and each advised an empty data directory.

**Cause.** The test's record makes it the owner of the copy.

**Fix.** The refusal stays: the store cannot show whether the other catalog still runs, and two catalogs would collect each other's packs. The error now names the
objects to delete if that restore is abandoned, which fences nothing, and the manual has that step.

**Cost.** One more step in such a move.

**Test.** `TestCatalogStopsAfterARestoreOnOtherServers` follows the advice. The tester's script does not, and so still fails.
