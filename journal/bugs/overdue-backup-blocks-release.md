# On a full store, `gc` freed nothing after the deletion of the newest manifest while a backup waited for space.

A model tester followed [the remedy for a full store](full-store-cannot-be-collected.md), with staged packs and `--backup-interval 3s`. Six collections in 30 s succeeded, and freed none of 60 MB.
All but the first reported a `deferred_pack_count` of 0. With no backup due, one collection freed it all. Nothing is lost, and release 0.2.0 defers no pack.

**Cause.** The deletion makes a backup overdue. Each try set `BackupCoveredIndex` to its maximum, and waited 55 s for a flush that needs space. `releaseDeletedBackup` did nothing at that value.
By computation, a try runs for 55 s of every 115 s under the defaults, so a repeated `gc` succeeds.

**Fix.** Two changes, since each alone leaves a case.

1. A backup waits for the staged packs before it begins, as well as before its manifest. One that cannot finish then defers nothing.
2. If a backup is running all the same, the new command `ReleaseEarlierBackups` releases the packs that died before it began, which it cannot need. `spec/backup.pml` has that rule.

**Rejected.** The second alone does not help the tester's case: its workspace is deleted during a try, which may need it. Canceling the running backup would let frequent collections prevent every backup.
A new field of `ReleaseBackup` would make an older server release the running backup's packs silently.

**Cost.** Under a steady backlog of staged packs, a backup waits twice for it.

**Tests.** `TestBackupThatWaitsForStagedPacksDefersNoPack` and `TestFullStoreIsFreedWhileABackupWaitsForIt`. The tester's reproduction passes.
`TestBackupWithAStagedPackRestoresWhole` now stages its pack after the backup has begun, so that it still covers the second wait.
