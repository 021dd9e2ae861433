# After a restore or recovery on a full store, nothing can be forked or collected until an operator frees a few bytes

This bug is open. Nothing is lost. A model tester ran `cluster recover` on a store that rejected every PUT: `fork` and `gc` gave `no_space`. Release 0.2.0 does both.

**Cause.** The new catalog writes [its record](second-catalog-collects-live-packs.md) before any audit or deletion, since that stops an earlier catalog from deleting what the new one needs.

**Why it stays.** An earlier catalog that is cut off from the new one learns of it only through the store, and a store that accepts no write cannot tell it. Going on without the record brings back a loss of acknowledged checkpoints.
A reserved object that the leader deletes to make room was not built. It would have to be deleted without that guard, it does not help on a store that is over its limit, and the flush of staged packs would race for its space.

**Remedy.** The error and the runbook name it: delete the oldest backups by hand. On a full ext4 store, one backup was enough for forks to work. After the deletion of all manifests, `gc` freed 30 MB.

**Test.** `TestRestoredCatalogForksOnAFullStore` is expected to fail.
