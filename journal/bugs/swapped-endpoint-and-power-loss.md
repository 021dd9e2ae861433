# An acknowledged pack could exist only in a foreign store and in an unsynced file on its host.

It was a documented limit, and a model tester showed it: the endpoint served another store for a second, after the leader's budget of confirmations was used up,
and the host then lost power. Its copies had 0 bytes, and the checkpoint failed `verify`.

**Cause.** Beyond 30 checkpoints a minute, a copy on the host replaced the test of where a PUT went; see [store-identity.md](../store-identity.md).

**Fix.** The budget and the copies are gone, and [every pack is read back](../read-back.md). Syncing the copy would have fixed this trigger, but not the loss of the host,
nor a host that removed its copies on the evidence of another pack. Copies that release 0.2.0 left are still confirmed or repaired, each by itself.

**Tests.** `TestNoCheckpointOfABusyClusterIsAcknowledgedIntoACopyOfTheBucket` replaces a test which asserted that such checkpoints were acknowledged.
`unconfirmed.TestEveryUploadToACopyOfTheStoreFails`. The tester's reproduction passes.
