# A full store with staged packs could not be freed

A model tester filled a store while jobs went on saving, deleted a large workspace, and followed the manual. Release 0.2.0 frees that garbage with one `gc`.

**Cause.** [The newest backup keeps its packs](known-restored-backup-is-corrupt.md) until the next backup, which waits for the staged packs, which wait for space. Deleting backups changed nothing, since the catalog held the deferral.

**Fix.** The catalog records the newest complete backup's name. If a read shows that its manifest is gone, and no later one is listed, the next collection releases its packs. The same holds if no backup was ever complete.
The release names the last backup that began, so it cannot pass another. `spec/backup.pml` has that rule. A backup now gives up its wait for the store after 55 s, so that its error precedes the command's timeout.

**Rejected.** Releasing by itself when the store is full would trade the newest backup for space without anyone deciding so.

**Cost.** One GET for each collection. If no backup was ever complete, one that failed but whose manifest appears late keeps no packs.

**Test.** `TestFullStoreIsFreedOnceTheNewestBackupIsDeleted`.
