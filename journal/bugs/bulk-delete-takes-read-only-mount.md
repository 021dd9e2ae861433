# `delete --older-than` deleted a workspace that was mounted read-only

**Found** by a model tester, with no fault: `mount main --read-only`, and then the routine cleanup.

**Cause and fix** are those of [the expired mount](bulk-delete-takes-lapsed-mount.md). A selection looked only at the lease, and a read-only mount has none. It now looks at the pins.

**Test.** `TestSelectionSkipsAMountWhoseLeaseHasExpired` has a read-only mount too. The tester's reproduction passes.
