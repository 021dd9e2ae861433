# A store that rejects writes makes the collector delete the catalog's only backup

Found by a model tester, in code that was never released. The store answered each PUT with 507, and one workspace was deleted. `tine gc` freed 98 bytes, and `cluster restore` then found no backup.
It also happened twice with no operator, when a scheduled cycle met the object of a failed bundle.

**Cause.** A DELETE with no record must not hit a pack that a restorable state needs. So [the collector first deleted the manifests of the log's bases](../incremental-backups.md#collection), which was meant to leave the newest hourly backup.
In a cluster's first hour there is none. And an hourly backup is incremental, so it depends on that log too. Any store that failed six PUTs and accepted a DELETE counted as full, even one that was only throttling.

**Fix.** The collector deletes no backup. While the store has a base, the cycle fails, and its error names the runbook's step that deletes `log/`. Rejecting only the case of no backup was the smaller fix, but still turned a promised loss of ten seconds into an hour without anybody's consent.

**Cost.** A store that accepts no write at all needs one more step from the operator, who already had to delete 23 of the default 24 backups.

Tests: `TestStoreThatAcceptsNoWriteKeepsTheLogAndItsPacks` fails if the bases are deleted. `TestStoreThatAcceptsNoWriteIsCollectedOnceItsLogIsDeleted` replaces the test of the old behaviour.
