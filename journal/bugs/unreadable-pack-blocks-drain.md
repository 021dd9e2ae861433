# On a drained host, a layer whose only pack Garage could not return never counted as lost, so the drain never ended

A model tester removed the one block of a mount's checkpoint. After 16 minutes the host still reported the mount, and did not list it for a rescue.

**Cause.** [The ten minutes](unreadable-pack-rereads-layer.md) ran only while the store served other requests of the host, and a drained host sends none.

**Fix.** After an incomplete check with no other traffic, the host reads the store's marker. That costs one GET for each such check.

**Test.** `TestStoreOfAnIdleHostServesIfItsProbeSucceeds` covers the decision.
