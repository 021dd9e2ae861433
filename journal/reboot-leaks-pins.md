# A mount that was being made or released when its machine rebooted keeps its pins and its workspace until an operator removes a host id

**Found** by a model that compared the manual with that of 0.2.0, which promises that no fault leaks a pin or a pack. It is a regression, and loses no data.

**How it shows.** `cluster status` lists an id `replaced-…`. Its pins keep garbage, and keep their workspaces from `--ttl` and from selections. The later mounts of a host that returns on an old disk do the same.
`cluster remove-host` of that id ends it, and so does `--lapsed-for`.

**Cause.** A host on a new boot that lacks a mount sends exactly what the clone of a stalled host sends. [The fix for such clones](clone-releases-trimmed-base.md) keeps the pins in both cases.

**Open.** That entry has the attempts. Releasing the pins at once, as 0.2.0 did, loses a stalled original's base. A version that let the workspaces expire, and dropped the pins after 30 days, lost its history.

**Test.** `TestRebootReleasesAForkThatWasInFlight` is expected to fail. It passes if the second session has the same instance id.
