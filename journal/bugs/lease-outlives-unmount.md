# After a neighbour's call had timed out, an unmounted workspace was still `lease_held`

**Found** by a model tester, in random traffic on a healthy cluster. `run --rm -- true` exited with 125, and a mount that followed a successful unmount was rejected.

**Cause.** One unknown outcome makes the whole host reconcile. A release treated a pending reconciliation as an outage, sent nothing, and returned.

**Fix.** A release waits for the reconciliation while renewals succeed, and stops waiting when one fails. A test of reachability alone would have blocked start-up, where recovery releases leases before the keeper runs.
The deletion of `run --rm` is now [part of the release](reaper-deletes-unmounted-workspace.md).

**Cost.** An unmount or a discard waits for that reconciliation: milliseconds, or up to 40 s on an overloaded service.

**Test.** `TestReleaseWaitsForAReconciliationButNotForAnOutage`. The tester's reproduction passes.
