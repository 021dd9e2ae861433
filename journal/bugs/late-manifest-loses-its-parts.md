# A manifest whose PUT took effect late has no parts, and displaces a good backup

**Found by** a model tester, first in a run with random faults.

**How it showed.** The PUT of a full backup's manifest got a 500, and the store applied it 3 s later. The backup succeeded under a second name. A restore of the first name failed as `corrupt`, and the next backup deleted an acknowledged one to make room for it.

**Cause.** `Create` kept the parts of the try in doubt, but the `Prune` after the second try found no manifest for them, and deleted them. `PruneLog` did the same to a base, where a broken one would have been one of only two.

**Fix.** Parts without a manifest stay while their name follows the second newest manifest, so until the next backup or base. That needs no state, and holds across a change of leader.
A manifest that appears later still is not counted, and is deleted in its turn. A late manifest that has its parts is a complete backup, and counts.

| Rejected option | Why |
|---|---|
| Repeat the PUT under the same key | On some stores a failed PUT destroys the object that another one stored |
| Delete each manifest that has no parts | A store that is being refilled, or whose listing lags, would lose every manifest but the newest |

**Cost.** After a PUT in doubt or a crash, the parts of that try stay for one more backup or base. A store that is full deletes them at once, as before. A prune that has something to delete takes one more listing, and reads each kept manifest of an incremental backup.

**Tests.** `TestLateManifestKeepsItsParts` and `TestManifestWithoutPartsDisplacesNoBackup` fail without the fix, for backups and for bases. `TestPartsOfAManifestThatNeverAppearsAreDeleted` bounds the cost.
