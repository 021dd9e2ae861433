# The undo of a stalled fork deleted a workspace that another host had taken and saved

**Found** by a model tester, who froze one host's layer disk during a fork, took the workspace elsewhere with `mount --force`, saved it, and then let the disk fail.

**Cause.** The undo released the lease, and then deleted the workspace by name and id, with no epoch.

**Fix.** The undo sends one `Release` that also deletes, and [the catalog decides](reaper-deletes-unmounted-workspace.md). If the workspace stays, the fork gives `outcome_unknown`, because it did create it.
Adding the epoch would have fixed this case, but would leak the workspace whenever the lease had expired and resumed during the stall.

Unlike the reaper, the undo does not go on in the background after a failure. The caller repeats the request id, which mounts the workspace, and a later deletion would race with that.

**Cost.** None. The undo takes one commit instead of two.

**Test.** `TestFailedForkKeepsAWorkspaceThatAnotherMountHasHad`. The tester's reproduction passes.
