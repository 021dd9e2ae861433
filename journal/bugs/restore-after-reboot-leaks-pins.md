# After a restore of the catalog, the ended mounts of a host that had rebooted since the backup kept their pins until an operator removed a `replaced-…` id

A model tester found it. Nothing was lost. It was a regression against 0.2.0, and had the effects of [the leak of an old disk](old-disk-leaks-pins.md).

**How it shows.** A backup has a mount. The mount ends, its host reboots, and the catalog is restored. `cluster status` then lists an id `replaced-…` with that mount, whose workspace does not expire.
A power loss of a whole site, followed by a restore, does this on every host that had a job at the time of the backup. Without the reboot nothing leaks.

**Cause.** The restored catalog has the instance id of the earlier boot, so it takes each mount that the host does not claim for that of a stalled original.
[The tombstone](reboot-leaks-pins.md) that would say otherwise was deleted when the lost log confirmed the release.

**Fix.** A mount's id now has the random series of its worker and a number. Before the host deletes a record, it renames one empty file to the highest id of that series.
Each reconciliation carries those ids, and a restored catalog releases an unclaimed mount up to them. It no longer trusts an equal instance id for such a mount, which closes the last way for a copy of a running machine to release its original's base.

| Choice | Reason |
|---|---|
| The number is part of the id | No row and no request needs another field, and a record's name is enough to continue after a crash |
| A series for each worker, not for each boot | No counter has to be recovered. The host keeps the last 64 series, about 2 KB in a reconciliation |
| A random suffix | Two copies of a running process would otherwise use one id, and the failed fork of one would release the other's mount |
| Only a restored catalog reads the numbers | Those two copies still count alike, so in general a lower number proves nothing. Elsewhere [the record](../one-record-for-each-mount.md) outlasts the release |
| An id and its file are made under one lock | Otherwise a copy of the disk can have a saved id above a mount that has no record yet. `spec/mount.pml` shows the loss as `NUMBER_BEFORE_RECORD` |

Mounts of release 0.3.0 have no number, and still leak in this case.

| Option | Why it was not taken |
|---|---|
| Release the unclaimed mounts of a restored catalog | The restored catalog gets the same messages from a clone whose original is stalled. Releasing at once [was built](clone-releases-trimmed-base.md) for reboots, and loses that original's base |
| Keep each tombstone while a backup or a lagging server may have its mount | Not built. It should work, but a host would keep and send the ids of all mounts of a day or more |
| Let the disk record the log index up to which it knows every mount | Not built. It needs a new field in the reconciliation, and a mistake in it would release a live mount |

**Test.** `TestCatalogRestoreReleasesAMountThatEndedBeforeAReboot` failed before the fix. `TestRestoredCatalogReleasesOnlyTheMountsUpToTheLastID` has the catalog's cases.
