# One endpoint's "not found" was final if the others failed, so `verify` called intact data corrupt.

A model tester let one of two endpoints reply `NoSuchKey`, as a node on an empty disk does, while the other reset its connections.

**Cause.** A rejection ended the call once every endpoint had been tried, whatever the others had said. The same result fed the audit after a restore, the search for lost
staged packs and the marker check.

**Fix.** With several endpoints, only two equal rejections are a result. Otherwise the call retries as in an outage, and ends as `unavailable`. That includes "not found" from one
endpoint and "access denied" from the other. So with two endpoints of which one is down, a pack that is really lost is `unavailable` until the second returns.
See [flushed-pack-unreadable.md](flushed-pack-unreadable.md) for the opposite error in the same line.

**Test.** `s3.TestMissThatNoSecondEndpointConfirmsIsUnavailable`, with six faults. The tester's reproduction passes.
