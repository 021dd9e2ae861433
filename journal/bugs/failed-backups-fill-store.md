# Failed backups kept their parts, and took the space that an operator freed. Fixed.

Two model testers found it. On a store with less room than a backup needs, one freed 20 MiB twice, and the next backups kept 16 and then 32 MiB of it. A checkpoint of 20 MiB then gave `no_space`.
The other deleted the newest manifest, as the runbook says, and got none of that backup's 238 MiB back. The bases of the log leaked in the same way.

**Cause.** Only the pruning after a successful backup deleted parts without a manifest, and those parts prevented that success.

**Fix.** A try that fails before its manifest's PUT deletes its own parts. After `no_space` it also deletes every earlier part without a manifest, unless an incremental backup needs it.
That covers a crashed leader's parts, and those of a manifest that an operator has deleted.

**Rejected.** Deleting such parts before every try, or after any error of the manifest's PUT. A manifest can arrive late, from a write in doubt or a deposed leader, and would then be the newest backup, without its parts.
That remains possible only if the store is full at the same time. A restore then reports the missing part, and the previous backup still has its packs.

**Cost.** A store that does not reply delays a failed backup's error by up to 10 s. A try still takes the free space while it runs.

**Tests.** `TestFailedBackupDeletesItsParts`, `TestFullStoreLosesOnlyThePartsThatNoManifestNeeds` and `TestBackupKeepsItsPartsWhileItsManifestMayAppear`. In the reproductions 44 and 238 MiB are now free.
