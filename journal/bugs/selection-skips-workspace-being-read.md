# `delete --selector` skipped a workspace that a `verify`, an `export` or a `diff` was reading

**Found** by a model tester, with no fault. Release 0.2.0 does not have it.

**Cause.** A selection skips mounted workspaces, and took every pin without a lease for a read-only mount.

**Fix.** The catalog marks the row of a call that only reads, and a selection ignores that. The pin keeps the data until the call ends.
It cannot go by `is_mount` instead, because the read-only mounts of a host of 0.2.0 lack that. A reader still delays an expiry, as in 0.2.0.

**Test.** `TestSelectionTakesAWorkspaceThatIsOnlyBeingRead`. The tester's reproduction passes.
