# A host of 0.3.0 that a restored catalog lacks is rejected once bundles start

This bug is open. It is the remainder of [a fix](ops_restore_locks_out_old_hosts.md) of a model tester's find. Nothing is lost.

**How it shows.** The catalog is restored during the upgrade, from a backup that does not know a running host of 0.3.0, or knows it as lapsed with no mount. An upgraded host reconciles first. The old host can then neither reconcile nor rescue its mounts.

**Cause.** `enableBundles` waits only for the old hosts that the catalog has.

**No fix was tried.** The catalog cannot know of such a host before it calls. A delay of bundles after each restore would only narrow the window.

**Mitigation.** Upgrade the host, which keeps its unsaved changes.

**Test.** `TestOldHostThatARestoredCatalogLacksCanReconcile` is expected to fail.
