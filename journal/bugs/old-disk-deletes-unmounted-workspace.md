# A host on an older disk deleted a workspace that had since been saved and unmounted

**Found** by a model tester, who restarted a host on a copy of its data directory from while a fork with `owner_pid` was mounted. Four seconds later the workspace and its checkpoints were gone.

**Cause.** The old record named an owner that had exited, and its epoch was still the workspace's. The reaper deleted the workspace although the reconciliation had just called the mount unknown.

**Fix.** [The catalog decides](reaper-deletes-unmounted-workspace.md), and a mount whose lease has ended cannot delete. A check of the phase on the host would not have helped: on the old disk the mount is active.

Reading showed one more way. An unmount was acknowledged even if its release failed, and an older disk could then resume that lease. The unmount of a fork with an owner now waits until the catalog has ended the lease,
and otherwise gives `outcome_unknown`. So does the repetition of any unmount whose first try did not finish.

**Cost.** Those two calls fail in an outage that begins during the unmount.

**Test.** `TestOldDiskDeletesNoWorkspaceThatWasUnmountedSince`. The tester's reproduction passes.
