# A deposed leader could write the manifest of a backup whose staged pack its successor had dropped

**Found** by a model tester, by reading. In its probe the client's cancellation ended the backup first. A scheduled backup ends with its leader's term too, so this takes an operator's call that goes on.

**Cause.** A backup waits until none of its packs is staged. While the catalog shows it as running, only a flush ends that. A new leader ends the abandoned backup, and may then delete a dead staged pack,
which the old leader's wait took for a flush.

**Fix.** After the wait, the backup checks that the catalog still shows it as running. A replica that has applied the deletion has applied the end before it.

**Test.** `TestBackupThatAnotherLeaderHasEndedGetsNoManifest`.
