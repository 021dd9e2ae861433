# A mount that was being made or released when its machine rebooted kept its pins and its workspace until an operator removed a host id

**Found** by a model that compared the manual with that of 0.2.0, which promises that no fault leaks a pin or a pack. It was a regression, and lost no data.

**How it showed.** `cluster status` listed an id `replaced-…`. Its pins kept garbage, and [kept their workspaces](reboot-keeps-expiring-workspace.md) from `--ttl` and from selections.

**Cause.** A host on a new boot that lacked a mount sent exactly what the clone of a stalled host sends. [The fix for such clones](clone-releases-trimmed-base.md) kept the pins in both cases.

**Superseded.** Release 0.4.0 replaces the activation and the tombstones by [a record from before the lease](../one-record-for-each-mount.md). The catalog still serves the hosts of 0.3.0 as follows.

**Fix.** The disk now names each mount for as long as a job can have it, so a reboot never lacks one that matters.

| Window | Rule |
|---|---|
| From the lease until the record is durable | The mount is provisional in the catalog. The host then sends `Activate`, and only after that attaches the overlay. Any reconciliation releases a provisional mount that it does not claim |
| From the deletion of the record until the release is confirmed | An empty file in `tombstones/` has the mount's id. The first reconciliation reports it as ended |

**Why a stalled original is safe.** `Activate` needs the current session. If it commits before the clone's reconciliation, the pins are kept as before. Otherwise it is rejected, and the original's caller never gets the mount.
A claim of a recorded mount and a publication also activate. After a restore of the catalog every mount counts as activated, since the lost log may have had that command.
A tombstone in a copy of a disk proves that the original had removed the mount by then.
A file in the runtime directory keeps a restarted worker from returning a mount that its predecessor had not activated.

**Attempts and rejected designs.**

| Design | Result |
|---|---|
| Release at once, as 0.2.0 did | Built. It loses a stalled original's base |
| Let the workspaces expire, and drop the pins after 30 days | Built. It loses the history of an original that stalls for longer. No bound helps, because a stall has none |
| Record each mount id before its lease, and report the unfinished ones | Not built. A copy of a busy host's disk often has such an id, and its original then finishes that fork |
| Activate in the background | Not built. A partition just after the lease would leave a job writing to a provisional mount for the whole grace window |

**Wrong guess.** That no rule could serve both cases. The proof assumed that the original sends nothing between its lease and its job's first write, which the protocol was free to change.

**Cost.** Each fork and mount takes a second commit. One whose control service fails between the two gives `outcome_unknown`, and [leaves no mount](failed-activation-leaves-mount.md). The overlay is no longer made while the record is flushed.
An unmount creates and deletes one more file, with no flush. A host that [returns on an old disk](old-disk-leaks-pins.md) still leaks.

**Tests.** `TestRebootFinishesAForkInFlightExactlyIfItHasItsLease` and `TestRebootReleasesAMountThatWasDiscardedInAnOutage` in `test/e2e`; `TestAnotherInstanceReleasesOnlyProvisionalMounts`,
`TestStalledOriginalCannotActivateAReleasedMount` and `TestForkOfVersion3IsNeverProvisional` in `internal/catalog`.
