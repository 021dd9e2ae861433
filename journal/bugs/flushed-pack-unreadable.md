# With one hung endpoint, a flushed pack could not be read from the healthy one.

A model tester hung one of two endpoints, and a job's read of a pack under `KEY.1` got `EIO`.

**Cause.** The reader tried `KEY.1` only after a final "not found" for `KEY`, which waited for the hung endpoint. [Requiring agreement](not-found-from-one-endpoint.md) would have
extended that to every fault of an endpoint.

**Fix.** The reader searches twice. The first search leaves a key once one endpoint lacks it and the others have failed or are late. Only if that finds nothing does the second wait for agreement.

**Not chosen.** Probing the next keys while the first call continues: that call keeps its place in the limiter, whose window may be 1. A single, short wait: a node on an
empty disk would then always beat a slow, healthy one.

**Elsewhere.** The new test found a second cause. An endpoint that answered `OPTIONS` and hung on every GET was never diagnosed on an idle host, because only that same endpoint
was probed for evidence that the store serves. The endpoints now take turns, and one with a stuck request is avoided, so the first read takes 20 s.
Probing all at once took a simulated burst on 1,000 hosts to 1.33 requests a job, above its limit of 1.1. Doing so only without pressure still gave 1.16.

**Tests.** `s3.TestFlushedPackIsReadPastAFaultyEndpoint` and `TestPackIsReadFromASlowEndpointAfterAnotherHasMissedIt`. The tester's reproduction passes.
