# While the leader cannot read the store, a host of release 0.2.0 gets a checkpoint acknowledged whose pack the store lacks.

The model that [let such hosts save on a slow store](old-host-cannot-save-on-slow-store.md) noted this, and a model tester wrote the test.
If the PUT went to a copy of the store, or was dropped, only the host's local copy can repair the checkpoint. It is lost with that host's disk.

**Cause.** An old host does not read its packs back. If the leader's read fails or takes over 2 s, `Publish` commits anyway, unless the leader has recently missed a pack or the marker.

**Open.** Rejecting the publication was tried, and stopped every small checkpoint of an old host on a slow store. Upgrading the host ends the bug.

**Test.** `gc.TestHostOfTheEarlierReleaseCannotPublishAMissingPack` is marked as expected to fail. It sends an old host's request. No reproduction with the released binary was run.
