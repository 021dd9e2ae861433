# On a full store, `gc` frees nothing after the deletion of the newest manifest while a backup waits for space.

A model tester followed [the remedy for a full store](full-store-cannot-be-collected.md), with staged packs and `--backup-interval 3s`. Six collections in 30 s succeeded, and freed none of 60 MB.
All but the first reported a `deferred_pack_count` of 0. With no backup due, one collection freed it all. Nothing is lost, and release 0.2.0 defers no pack.

**Cause.** The deletion makes a backup overdue. Each try sets `BackupCoveredIndex` to its maximum, and waits 55 s for a flush that needs space. `releaseDeletedBackup` does nothing at that value.
By computation, a try runs for 55 s of every 115 s under the defaults, so a repeated `gc` succeeds.

**Not fixed.** There was no time for an attempt. A backup could wait for the flush before it begins, or a collection could release the packs that died before the running backup began.

**Test.** `TestFullStoreIsFreedWhileABackupWaitsForIt` is expected to fail. Its backup waits in a PUT instead of a flush.
