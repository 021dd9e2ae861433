# A restore that was tried and abandoned on release 0.2.0 stops the healthy cluster at its upgrade

A model tester found this in the fix for [a second catalog](second-catalog-collects-live-packs.md), before it was released. All servers rejected every call, and
the first advice of each was to empty its data directory.

**Cause.** Any higher restore record counted as the store's owner. In 0.2.0 a record only reserved numbers, and the earlier catalog could go on.

**Fix.** Only a record with a generation, which 0.2.0 never wrote, stops a catalog. A restored catalog writes one when it is upgraded. The message now names the
objects whose deletion disowns an abandoned restore, and advises an empty directory only if the newer catalog is in service.

**Cost.** None.

**Test.** `TestRestoreRecordOfAnEarlierReleaseStopsNoCatalog`. The tester's reproduction passes.
