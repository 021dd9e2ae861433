# `cluster bootstrap` in place of `cluster restore` makes the collector delete every pack of the cluster

A model tester emptied all server disks and ran the setup commands again. The new catalog wrote a second marker, and within seconds deleted 4 of 4
packs as orphans. A later restore gave only corrupt checkpoints.

**Cause.** `bindStore` tests a sample of the catalog's packs against the store. An empty catalog has an empty sample, which any store passes.

**Fix.** With an empty sample the leader lists the store first. A pack that has no row, or a backup that names a marker, is another catalog's. The
server then writes no marker, serves no call and runs no leader task; `/healthz` and every call name `cluster restore`. Suspending collection would not
do: the new catalog would prune the old backups, and acknowledge a second `main@1`.

`cluster bootstrap` itself still does not read the store. It often runs before the store is reachable, and the leader must check in any case.

**Elsewhere.** Pruning, aborting uploads and flushing all need the marker. Two catalogs that are both bootstrapped before the store has any pack or
backup [needed a further rule](two-new-catalogs-share-a-store.md).

**Cost.** Two listings in a cluster's life. A catalog of release 0.1.0 with no workspace at all is rejected if its store has an orphan.

**Test.** `TestNewCatalogRejectsAStoreThatIsInUse`. The tester's reproduction passes.
