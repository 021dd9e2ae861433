# `Discard` with `delete_workspace` during an upgrade gave `lease_held`, and left the workspace

**Found** by a model tester: 14 to 29 of 60 workspaces remained when their discards met a `host upgrade`.

**Cause.** A new worker serves calls before its first reconciliation. The release was [skipped](lease-outlives-unmount.md), and the separate deletion met the mount's own lease.

**Fix.** [One command](reaper-deletes-unmounted-workspace.md) releases and deletes, and it waits for the session. The intent is durable for every mount, not only for one with an owner process, so the daemon finishes it after an outage or a restart.

**Cost.** One more flush for such a discard of a fork that has no owner process, and one commit less.

**Tests.** `TestDiscardDeletesItsWorkspaceAfterAFailedRelease`, and `TestReleaseWaitsForAReconciliationButNotForAnOutage` for the skipped release. The tester's reproduction passes.
