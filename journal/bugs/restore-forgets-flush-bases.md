# A restore after a recovery made hosts forget the keys of the packs that the recovery had flushed.

A model tester recovered a catalog with a staged pack, mounted that workspace, and then restored an earlier backup. `rescue` gave `corrupt`, although the store had every pack.

**Cause.** A recovery flushes under numbers that follow its fence index. A host replaced its list of those indexes with the restored catalog's, which was empty.

**Fix.** A host keeps the union. Only a host that mounted the lost history can need such a number, and it learned that before the mount. Each entry adds 32 keys to the search for a missing pack.

**Test.** `TestRescueAfterARestoreReadsAPackThatARecoveryFlushed`. The tester's reproduction passes.
