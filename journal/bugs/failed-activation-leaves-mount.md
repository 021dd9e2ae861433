# A `run` that started as the control service failed left a writable mount and its lease for good

**Found** by a model tester, in [the fix for reboots](reboot-leaks-pins.md), before any release. Of 24 runs that started as two of three servers were killed, 3 and 6 exited with `outcome_unknown` and left a mount, whose workspace never expired.

**Cause.** The activation followed the overlay, and its failure kept the mount for a repetition. A scheduler retries with a new request id.

**Fix.** The activation precedes the overlay, and its failure undoes the layer, the record and the lease. The workspace stays as after [a lost reply](repeated-failed-fork-keeps-workspace.md):
a repetition mounts it, its TTL applies, and the exit of an owner process deletes it.

**Rejected.** Removing the attached mount would need proof that nothing was written to it during the wait. Deleting the workspace would make the repetition `not_found` after a short outage.

**Cost.** The overlay is made after the record's flush and the commit, and no longer beside the flush.

**Tests.** Two tests covered this until [the activation was removed](../one-record-for-each-mount.md). A lost reply to the lease still leaves no mount, which `TestCrashAfterEachWriteLosesAndLeaksNothing` checks.
