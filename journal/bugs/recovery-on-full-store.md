# After a restore or recovery on a store that takes no write, nothing can be forked or collected until an operator frees space

This bug is fixed in part. Nothing is lost. A model tester ran `cluster recover` on a store that rejected every PUT: `fork` and `gc` gave `no_space`. Release 0.2.0 does both.

**Cause.** The new catalog writes [its record](second-catalog-collects-live-packs.md) before any audit or deletion, since that stops an earlier catalog from deleting what the new one needs.

**Attempt, kept.** Each backup makes sure that the store has a reserve: an object of 1 MiB that nothing reads. If the record gives `no_space`, the leader deletes the reserve and writes the record again.
That deletion needs no guard, because no catalog needs the object. An earlier review had rejected this without building it.

| Store, after a backup and `cluster recover` | Fork |
|---|---|
| A directory on a filesystem with no free block | Succeeds |
| MinIO on such a filesystem | Succeeds |
| The tester's proxy, which rejects every PUT whatever is deleted | Still `no_space` |

**What stays.** The last row stands for a store that is more than 1 MiB over its limit, frees space late, or gives the space to another writer first. A catalog has no reserve before its first backup with this release, and `cluster restore` still needs room for its marker.
An earlier catalog that is cut off from the new one learns of it only through the store, and a store that accepts no write cannot be given the record. Going on without it brings back a loss of acknowledged checkpoints.

**Remedy.** The error and the runbook name it: delete the oldest backups by hand. On a full ext4 store, one backup was enough for forks to work. After the deletion of all manifests, `gc` freed 30 MB.

**Cost.** 1 MiB of the store, and one listing for each backup.

**Tests.** `TestRestoredCatalogDeletesTheReserveOfAFullStore`. `TestRestoredCatalogForksOnAFullStore` is expected to fail.
