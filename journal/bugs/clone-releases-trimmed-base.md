# A clone of a stalled host released that host's newer mounts, which lost a base that `--keep-last` had trimmed, or their workspace if the stall outlasted its `--ttl`

**Found** by a model, by reading, while it fixed [the release of those pins](clone-releases-pins-of-original.md).

**Cause.** The original pins its checkpoints again only once it runs. A checkpoint that was neither retained nor pinned for one command may be dead to the collector, and cannot be pinned again.

**Fix.** An unclaimed mount that another process may have loses its lease as before, but in the same command its pins move to an expired host id, `replaced-…`.
They keep the workspace from expiry and from selections too, and end only when the original pins its mounts itself, or with `remove-host`.
The alert for lapsed hosts counts them after 30 days.

| The session is taken by | Mounts that another process may have |
|---|---|
| Another instance id: a copy of the disk, an old disk, or a reboot | All that are activated, and neither claimed nor reported as ended |
| The same instance id: a restart, or a copy of a running machine | The same, except in the first session after a restore of the catalog, whose rows are older than the host's confirmed releases |

Imports, exports and unmounted mounts have no files to keep, and are released at once.

**Rejected.** The first version compared only instance ids, and so missed a copy of a running machine, which shares its original's boot id.
Alerting at once would page an operator after every crash with a fork in flight, which is far more common than a clone.
The highest command index on the disk would have told a lost release from a newer mount, but not a fork in flight.

**Two versions that lost data.** The first kept the workspace, and `TestDeletions/host-old-disk` failed: a host on an old disk looks exactly like a clone, and the workspaces of its later mounts outlived their TTL.
So the second let them expire, and with them the history of a stalled original. It also dropped the pins after 30 days. No message tells a stalled machine from one that is gone, so only an operator can decide, as for any lapsed host.
That round now removes the `replaced-…` ids as the manual says, and then requires the same deletions as before. Commands that were logged under the second version keep their effects, by [their format version](rolling-upgrade-diverges.md).

**The last case, fixed in format version 5.** A copy of a running machine whose daemon restarts on that same boot, before it has reconciled, sends exactly what a restarted original would. Up to version 4 it released the mounts that its disk lacked.
Keeping the pins of every unclaimed mount was built early and withdrawn: each crash of a worker with a fork or a release in flight then left pins until an operator acted.
Activation and tombstones later removed that objection, because the disk now names each activated mount until its release is confirmed, but nobody tried the variant again until a review of the open bugs.
With it, 26 worker kills among 2,164 forks and discards on a real host left no `replaced-…` id (one run, no control). `TestOnlyMountsOfAnotherInstanceKeepTheirPins` now sends the tombstone that a real host sends.

**Cost.** The later mounts of [an old disk](old-disk-leaks-pins.md) keep their garbage and their workspaces until `remove-host`. Those that a reboot interrupted [did too, at first](reboot-leaks-pins.md). `tine delete NAME` still works.

**Tests.** `TestCloneReleasesNoBaseThatOnlyItsOriginalHolds`, `TestWorkspaceOfAStalledOriginalDoesNotExpire`, `TestOriginalFindsItsBaseAfterAnyStall`, `TestPinsOfAReplacedInstanceEnd`,
`TestOnlyMountsOfAnotherInstanceKeepTheirPins`, `TestRunningCloneReleasesOnlyItsOwnMounts` and `TestOldPinsOfAReplacedInstanceNeedAnOperator`.
`TestRestartedCopyOfARunningMachineReleasesNoBase` covers the last case, and `TestRestartOfVersion4ReleasesUnclaimedMounts` its logged commands.
