# Staged packs were flushed to an endpoint that served another store, and then dropped.

A model tester staged six checkpoints in an outage, and let one of two endpoints return as an empty store. Two to four of them failed `verify` after the route was corrected.

**Cause.** After a batch of PUTs the flusher read the marker once, from whichever endpoint had it. That says nothing about the endpoints that took the PUTs.

**Fix.** Each flushed key is [read back](../read-back.md) with the marker from one endpoint before it is recorded. The check after the batch is gone.
A flush costs two more GETs, and the leader receives each pack once more.

**Elsewhere.** Backups had no check at all after their PUTs, and now get the same one. A restore's first marker is read by every node before it writes.

**Test.** `TestPackThatTheStoreOnlyAcknowledgesIsNotStored/PUTs_to_another_store`, which routes by method so that the outcome does not depend on the choice of an endpoint.
The tester's reproduction passes.
