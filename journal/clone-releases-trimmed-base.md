# A clone of a stalled host releases that host's newer mounts, which lose a base that `--keep-last` has trimmed, or their workspace if the stall outlasts its `--ttl`

**Found** by a model, by reading, while it fixed [the release of those pins](clone-releases-pins-of-original.md).

**Cause.** The original pins its checkpoints again only once it runs. A checkpoint that was neither retained nor pinned for one command may be dead to the collector, and cannot be pinned again.

**Open.** The catalog would have to keep the unclaimed mounts of another instance id. It cannot tell a clone from a reboot or an old disk, where that leaks pins for good.
Keeping them for a limited time would cover a stall of that length, and delay collection after each reboot. That was not tried.

**Test.** `TestCloneReleasesNoBaseThatOnlyItsOriginalHolds`, which is expected to fail.
