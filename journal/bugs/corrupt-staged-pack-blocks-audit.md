# After a restore or recovery, a staged pack whose only copy was corrupt kept the audit from ever starting

**Found** by a model tester, by reading.

**Cause.** The flush rejected the store's copy for its checksum, and the search for lost packs required that the store have none.

**Fix.** Such a pack counts as lost, so its head is rolled back. It is [stored again](restored-staged-pack-stays-corrupt.md) once a good copy replaces it.

**Cost.** None.

**Test.** `TestStagedPackWhoseOnlyCopyIsCorruptIsLost`.
