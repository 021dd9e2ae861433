# A clone of a stalled host released that host's newer mounts, which lost a base that `--keep-last` had trimmed, or their workspace if the stall outlasted its `--ttl`

**Found** by a model, by reading, while it fixed [the release of those pins](clone-releases-pins-of-original.md).

**Cause.** The original pins its checkpoints again only once it runs. A checkpoint that was neither retained nor pinned for one command may be dead to the collector, and cannot be pinned again.

**Fix.** An unclaimed mount that another process may have loses its lease as before, but in the same command its pins move to an expired host id, `replaced-…`.
They end when the original pins its mounts itself, with `remove-host`, or after 30 days of steady time.

| The session is taken by | Mounts that another process may have |
|---|---|
| Another instance id: a copy of the disk, an old disk, or a reboot | All that are not claimed |
| A process that has had a session, which may be a copy of a running machine | Those that it has neither claimed nor ended itself. It lists the ended ones whose release is not confirmed |

Imports, exports and unmounted mounts have no files to keep, and are released at once.

**Rejected.** The first version compared only instance ids, and so missed a copy of a running machine, which shares its original's boot id.
Keeping the pins until an operator acts would page one after every crash with a fork in flight, which is far more common than a clone.
The highest command index on the disk would have told a lost release from a newer mount, but not a fork in flight.

**Open.** The kept pins do not keep the workspace from expiring, or from a selection. If the stall outlasts its `--ttl`, the original can rescue all of its files, but the name and the older checkpoints are gone.
The first version did keep the workspace, and `TestDeletions/host-old-disk` failed: a host on an old disk looks exactly like a clone, and the workspaces of its later mounts outlived their TTL by 30 days.

**Limits.** A stall of over 30 days. A copy of a running machine whose daemon restarts on that same boot, before it has reconciled, sends exactly what a restarted original would, and releases the mounts that its disk lacks.

**Cost.** After a reboot, a mount that was being made or released keeps its garbage for 30 days or until `remove-host`. So do the later mounts of an old disk.

**Tests.** `TestCloneReleasesNoBaseThatOnlyItsOriginalHolds`, `TestPinsOfAReplacedInstanceEnd`, `TestOnlyMountsOfAnotherInstanceKeepTheirPins` and `TestRunningCloneReleasesOnlyItsOwnMounts`.
`TestWorkspaceOfAStalledOriginalDoesNotExpire` is expected to fail.
