# After a restore of the catalog, the rescue of each later fork uploaded its whole base

**Found** by a model tester. A fork that was newer than the backup changed 4 bytes, and its rescue uploaded 44 MB, although its source was in the backup and intact. Nothing was lost.
Backups are hourly, so most running jobs are such forks.

**Cause.** The rescue offered only the fork's own first checkpoint as its source. The catalog had lost that, so the rescue stored every file again.

**Fix.** After the first rejection, a rescue whose base the catalog lacks builds on the checkpoint that it was forked from, if that has the same root. Equal digests would not do, since the packs may differ.
The catalog checks that source as any other, and a rejection still leads to the full upload.

**Cost.** Two lookups in such a rescue. A mount whose base or source is itself newer than the backup, or has been trimmed, still uploads all of its files.

**Test.** `TestRescueOfAForkThatTheBackupLacksSharesItsSource`.
