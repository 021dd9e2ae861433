# A DELETE that a full store has delayed can corrupt a catalog that is recovered from an old copy of a disk

This bug is open. It is what [the records of deletions](late-delete-after-restore.md) leave.

**How it shows.** All of these must hold:

1. The store accepts no write, even without its reserve, and an operator has deleted the backups' log, so the collector sends a DELETE with no record.
2. An operator runs `cluster recover` on a copy of a server's disk that is newer than the newest backup, and still needs those packs.
3. The DELETE is delayed until the recovered catalog's audit has passed them.

A fork of such a checkpoint then succeeds, and cannot read its files. The lost catalog had already deleted that checkpoint, so only work that builds on it after the recovery is harmed. The scrub finds the loss.

**Why it stays.** The collector waits for every member and every backup, but cannot know of a copy of a disk. The recovery cannot tell that copy from a current disk, since a store that accepts no write has no newer state.
Rejecting every recovery while the store lacks its reserve would leave a cluster with a full store and a lost majority only its last backup.

**Mitigation.** Recover from a server's current disk, or restore a backup.

**Test.** `TestUnrecordedDeleteMissesThePacksOfARecoveredDisk` is expected to fail.
