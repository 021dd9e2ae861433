# After a restore of the catalog, the ended mounts of a host that has rebooted since the backup keep their pins until an operator removes a `replaced-…` id

A model tester found it. Nothing is lost. It is a regression against 0.2.0, and has the effects of [the leak of an old disk](old-disk-leaks-pins.md).

**How it shows.** A backup has a mount. The mount ends, its host reboots, and the catalog is restored. `cluster status` then lists an id `replaced-…` with that mount, whose workspace does not expire.
A power loss of a whole site, followed by a restore, does this on every host that had a job at the time of the backup. Without the reboot nothing leaks.

**Cause.** The restored catalog has the instance id of the earlier boot, so it takes each mount that the host does not claim for that of a stalled original.
[The tombstone](reboot-leaks-pins.md) that would say otherwise was deleted when the lost log confirmed the release.

**Open.** It was found in the last hour of work, and no fix was built for this case. The restore's runbook has the step that ends the leak.

| Option | Why it was not taken |
|---|---|
| Release the unclaimed mounts of a restored catalog | The restored catalog gets the same messages from a clone whose original is stalled. Releasing at once [was built](clone-releases-trimmed-base.md) for reboots, and loses that original's base |
| Keep each tombstone while a backup or a lagging server may have its mount | Not built. It should work, but a host would keep and send the ids of all mounts of a day or more |
| Let the disk record the log index up to which it knows every mount | Not built. It needs a new field in the reconciliation, and a mistake in it would release a live mount |

**Test.** `TestCatalogRestoreReleasesAMountThatEndedBeforeAReboot` is expected to fail.
