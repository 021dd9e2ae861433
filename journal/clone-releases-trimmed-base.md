# A clone of a stalled host released that host's newer mounts, which lost a base that `--keep-last` had trimmed, or their workspace if the stall outlasted its `--ttl`

**Found** by a model, by reading, while it fixed [the release of those pins](clone-releases-pins-of-original.md).

**Cause.** The original pins its checkpoints again only once it runs. A checkpoint that was neither retained nor pinned for one command may be dead to the collector, and cannot be pinned again.

**Fix.** An unclaimed mount that another process may have loses its lease as before, but in the same command its pins move to an expired host id, `replaced-…`.
They keep the workspace from expiry and from selections too, and end only when the original pins its mounts itself, or with `remove-host`.
The alert for lapsed hosts counts them after 30 days.

| The session is taken by | Mounts that another process may have |
|---|---|
| Another instance id: a copy of the disk, an old disk, or a reboot | All that are activated, and neither claimed nor reported as ended |
| A process that has had a session, which may be a copy of a running machine | Those that it has neither claimed nor ended itself. It lists the ended ones whose release is not confirmed |

Imports, exports and unmounted mounts have no files to keep, and are released at once.

**Rejected.** The first version compared only instance ids, and so missed a copy of a running machine, which shares its original's boot id.
Alerting at once would page an operator after every crash with a fork in flight, which is far more common than a clone.
The highest command index on the disk would have told a lost release from a newer mount, but not a fork in flight.

**Two versions that lost data.** The first kept the workspace, and `TestDeletions/host-old-disk` failed: a host on an old disk looks exactly like a clone, and the workspaces of its later mounts outlived their TTL.
So the second let them expire, and with them the history of a stalled original. It also dropped the pins after 30 days. No message tells a stalled machine from one that is gone, so only an operator can decide, as for any lapsed host.
That round now removes the `replaced-…` ids as the manual says, and then requires the same deletions as before. Commands that were logged under the second version keep their effects, by [their format version](rolling-upgrade-diverges.md).

**Open.** A copy of a running machine whose daemon restarts on that same boot, before it has reconciled, sends exactly what a restarted original would. It releases the mounts that its disk lacks.
Keeping the pins of every unclaimed mount was built. It passes the test of this case, and fails `TestOnlyMountsOfAnotherInstanceKeepTheirPins`: each crash of a worker with a fork or a release in flight
then leaves pins, and a workspace that never expires, until an operator acts. That is far more common, so it was not kept.

**Cost.** The later mounts of [an old disk](old-disk-leaks-pins.md) keep their garbage and their workspaces until `remove-host`. Those that a reboot interrupted [did too, at first](reboot-leaks-pins.md). `tine delete NAME` still works.

**Tests.** `TestCloneReleasesNoBaseThatOnlyItsOriginalHolds`, `TestWorkspaceOfAStalledOriginalDoesNotExpire`, `TestOriginalFindsItsBaseAfterAnyStall`, `TestPinsOfAReplacedInstanceEnd`,
`TestOnlyMountsOfAnotherInstanceKeepTheirPins`, `TestRunningCloneReleasesOnlyItsOwnMounts` and `TestOldPinsOfAReplacedInstanceNeedAnOperator`.
`TestRestartedCopyOfARunningMachineReleasesNoBase` is expected to fail.
