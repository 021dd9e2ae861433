# The daemon removed the unsaved changes of an exited owner in the first seconds of a control outage

**Found** by a model tester, who paused all servers and killed a fork's owner half a second later. The mount and its unsaved file were gone 1.5 s into the outage.

**Cause.** The reaper took the last renewal as proof that the service was reachable. A renewal fails only after its interval and its timeout, about 4 s.

**Fix.** After it has seen the owner's exit, the reaper calls `ConfirmLease`, and removes the mount only on a reply, held or fenced. The same holds for a mount that could not be recovered.
If the outage begins after that reply, the deletion of the workspace waits in its record.

**Cost.** One read of the catalog for each reaped mount.

**Test.** `TestReaperRemovesNothingWithoutAReply`. The tester's reproduction passes.
