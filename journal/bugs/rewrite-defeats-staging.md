# A rewrite hint made a checkpoint of 7 bytes too large to stage, so it failed in a store outage.

A model tester let the collector leave a hint for a file of 1.5 MB, stopped the store, and changed one line. Every try was `unavailable`.

**Cause.** A build may copy 8 MiB of unchanged data, for a hint, a scattered directory or a merge. Staging takes 1 MiB, and the hint stayed until a publication succeeded.

**Fix.** If a pack with such rewrites cannot be staged, its upload ends at the first failure, or after 2 s without progress. The checkpoint then starts a new attempt with no rewrite.
That costs a second capture.

**Not chosen.** Skipping rewrites while the store is known to be late misses the first checkpoint of an outage, and never compacts on a slow store. Limiting them to 1 MiB never moves a larger file.

**Test.** `TestOptionalRewriteDoesNotKeepACheckpointFromBeingStaged`. The tester's reproduction passes.
