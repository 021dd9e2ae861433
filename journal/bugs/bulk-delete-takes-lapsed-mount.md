# `delete --older-than` deleted the mounted workspace of a host that was cut off

**Found** by a model tester, who ran the routine cleanup while a host was partitioned past its grace window.

**Cause.** A selection skipped only workspaces whose lease was in force. Expiry looked at the pins, which outlive a lease.

**Fix.** From format version 3 a selection skips a workspace that any mount shows: expired, fenced or read-only. The check of expiry itself does not fit, because it also counts a layer that is unmounted and not yet deleted.
`unmount` followed by `delete --selector` would then skip the workspace now and then. Deleting by name is unchanged.

**Cost.** A selection also skips a workspace during an export of it, and leaves those of a dead host until `cluster remove-host`. It reads the pins of each match.

**Test.** `TestSelectionSkipsAMountWhoseLeaseHasExpired`, which also shows the old effect of a version 2 command. The tester's reproduction passes.
