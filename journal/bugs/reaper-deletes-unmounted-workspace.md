# The daemon deleted the workspace of a job that had saved, unmounted and exited

**Found** by a model tester, with no fault. Jobs forked with `owner_pid`, got success from `Unmount` with a checkpoint, and exited, while the daemon was removing 30 forks
of a dead owner. Three of six lost their workspace within seconds.

**Cause.** The reaper listed the mounts once and then worked through the list. For each it asked only whether the owner had exited. It then sent `DeleteWorkspace` with the
mount's epoch, and an unmount leaves the epoch as it is. Only the host knew whether a mount had been unmounted or discarded. A layer that was kept for a rescue took the same path with no race.

**Fix.** Two independent guards.

- The host checks the phase, records the deletion and commits the removal under the lock that also commits an unmount. It never reaps an unmounted or kept layer.
- The catalog decides. `Release` says that the mount was discarded. If that command ends the mount's lease, the workspace records it, and only that mount may delete the workspace,
  until the next lease or a restore of the catalog. The reaper, the undo of a fork and `delete_workspace` delete in that same command.

| Option | Why not |
|---|---|
| Advance the epoch at an unmount | A release that is lost in an outage ends by a reconciliation, which does not know why |
| Delete only in the command that ends the lease, with no record | `discard` of a fork whose owner still runs must free the lease at once, and the workspace must still go when the owner exits |
| Give up the deletion if the release fails | Every `run --rm` that ends in an outage would leak its workspace. The host claims the lease until it has reported the discard |

A deletion record of 0.2.0 goes through the same command, so the catalog rejects it once that lease has ended.

**Cost.** Format version 3 of the catalog. The workspace of a fork that was fenced without a takeover, as by a restore of the catalog, now stays; `delete_workspace` reports that as
`failed_precondition`. Hosts of 0.2.0 still send the unsafe call.

**Tests.** `TestReaperKeepsAWorkspaceThatWasUnmountedDuringItsPass`, `TestReaperLeavesALayerThatIsKeptForARescue`, `TestDiscardedForkGoesOnceItsOwnerHasExited` and
`TestOnlyTheMountWhoseDiscardEndedTheLeaseDeletesTheWorkspace`. The tester's reproduction passes. [The audit](../deletion-audit.md) lists the other places that delete.
