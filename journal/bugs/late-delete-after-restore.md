# A DELETE of the lost catalog that arrived after the audit corrupted checkpoints that were built after the restore

A model tester held one of the collector's requests in a proxy, restored the newest backup, forked a head that the audit had passed, and then let the
request through.

**Cause.** A delayed DELETE is harmless only because garbage stays garbage. A restore makes it live again.

**First fix.** [No DELETE is sent for a pack of the newest backup](known-restored-backup-is-corrupt.md). That left an older backup, and a recovery from a server that lagged.

**Fix.** The leader writes the keys of each DELETE of packs to `backups/deletions/`, then checks for a later restore, deletes, and removes the record.
A restored catalog records itself, then reads those records, and before any audit copies each listed pack that it has to a key number above the restore.
So either the DELETE is never sent, or it misses the copy. `spec/backup.pml` checks that order. A record that remains goes after 7 days.

**Wrong guess.** The records were first dismissed: an audit that took their packs for lost would condemn readable checkpoints, and packs seemed impossible to copy, since trees name them.
But trees name a pack's id. Readers already search the numbered keys that flushes use, so a copy needs no new format, and hosts of 0.2.0 find it.

**A second gap.** A model tester saw one lost reply to the record's PUT count as a full store. Any error but `no_space` now takes three tries, so a store that is full and only times out delays each batch by up to 30 s.

**A full store.** A store that rejects the record but still deletes is full, and only deletions free it, so in 0.3.0 they went on without records. A DELETE that was delayed, with no successful retry and no accepted write
until the catalog was replaced by an older state, still corrupted that state. Sending no DELETE without a record was built and withdrawn, because a full store could never be freed.

Since 0.4.0 the leader first deletes the reserve of 1 MiB, and tries the record again. If that fails too, it deletes without a record only once no state that needs the packs is left to return to:

| State | Rule |
|---|---|
| An older backup | The collection fails, and tells the operator to delete those manifests. The newest backup keeps its packs |
| A member that lags | The leader waits up to 3 s until every member has its log, and otherwise names the server |
| An old copy of a disk | `cluster recover` rejects a state that precedes the newest backup while the store has no reserve |

The first plan had only the last rule for recoveries, for any store. Reading the collector showed that it is not enough: a pack that was born and died after the newest backup is deleted at once, and a member that lags can still need it.
Without the test of the reserve it would also reject the recoveries from old disks that work today, where every DELETE has its record.

One combination remains outside these rules: a copy of a disk that is newer than the newest backup, or any copy while the store cannot be listed, is recovered while an unrecorded DELETE is still in flight. No server can know of such a copy.

**Limits.** A copy is given up after 32 failed PUTs.
A second restore of the same older backup does not know the first one's key numbers, so it does not find a copy whose original the DELETE has removed. That is no wrong answer:
the pack was garbage to the newest backup, and the audit reports its checkpoints as corrupt, as it does for every pack that was collected in time. This was read, not run.

**Cost.** One PUT and one DELETE for each batch of 250 packs. Every restore now adds a flush base, and so 32 GETs to the search for a pack that is really missing.

**Tests.** `TestLateDeleteAfterTheRestoreOfAnOlderBackup`, `TestOneFailedRecordLeavesNoDeletionUnrecorded`, `TestStoreThatAcceptsNoWriteIsStillCollected`, `TestNewestBackupKeepsItsPacks`.
For a full store: `TestLateDeleteFromAStoreThatAcceptedNoWrite`, `TestReserveMakesRoomForTheRecordOfADeletion`, `TestFullStoreIsCollectedOnceItsOlderBackupsAreDeleted`, `TestNoUnrecordedDeletionWhileAServerLags`
and `TestRecoveryFromAnOldDiskIsRejectedAfterAnUnrecordedDeletion`.
