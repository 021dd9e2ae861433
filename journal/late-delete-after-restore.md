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

**Open.** A store that rejects the record but still deletes is full, and only deletions free it, so they go on without records. Each retry of a failed DELETE tries its record again.
What remains is a DELETE that is delayed, with no successful retry and no accepted write until the catalog is replaced by an older state that needs the pack.
Sending no DELETE without a record was built. It passes the test of this case, and fails `TestStoreThatAcceptsNoWriteIsStillCollected`: a full store could never be freed.
A store that accepts no write can hold no list of keys, and a restored catalog could not copy the packs to it either.

**Limits.** A copy is given up after 32 failed PUTs.
A second restore of the same older backup does not know the first one's key numbers, so it does not find a copy whose original the DELETE has removed. That is no wrong answer:
the pack was garbage to the newest backup, and the audit reports its checkpoints as corrupt, as it does for every pack that was collected in time. This was read, not run.

**Cost.** One PUT and one DELETE for each batch of 250 packs. Every restore now adds a flush base, and so 32 GETs to the search for a pack that is really missing.

**Tests.** `TestLateDeleteAfterTheRestoreOfAnOlderBackup`, `TestOneFailedRecordLeavesNoDeletionUnrecorded`, `TestStoreThatAcceptsNoWriteIsStillCollected`, `TestNewestBackupKeepsItsPacks`.
`TestLateDeleteFromAStoreThatAcceptedNoWrite` is expected to fail.
