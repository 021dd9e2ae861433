# An import that gave `unavailable` had fenced the mount of a host that was cut off

**Found** by a model tester, who imported into such a workspace in a store outage. The host returned to a fenced mount.

**Cause.** An import takes the lease before it reads its source, and that revokes an expired one.

**Fix.** From format version 3 the workspace remembers the lease that an import replaced. If the import ends without a checkpoint, the mount gets it back, still expired, and resumes it under a new epoch.
A `mount` that fails after it has taken an expired lease counts as [one with `--force`](refused-force-mount-fences-holder.md) does.

A host that returns while the import runs [takes the lease back](failed-import-fences-returning-host.md). A mount is never told that it is fenced and then that it is not.

**Cost.** None.

**Test.** `TestImportThatPublishesNothingReturnsAnExpiredLease`. The tester's reproduction passes.
