# A new cluster's first import gave `outcome_unknown` on a slow store

A model tester saw it in 6 of 6 runs with `--store-latency 500ms` and `--timeout 2s`. With a latency of 2 s it failed under the default timeout too, since one try of `Publish` lasts at most 5 s.
Nothing was lost, and it happened once for each catalog. Release 0.2.0 does not have it.

**Cause.** Before a catalog's first publication the leader claims the store, so that no second catalog can use it: it lists, writes and lists again. The host counted none of those requests as progress.

**Fix.** A daemon's first publication of a workspace with no head is preceded by the call `ClaimStore`, which has no limit for a try. The host polls how many of its requests the store has served, and takes each for progress.
`Publish` still checks the claim itself, so safety does not depend on the new call. A claim at the server's start was rejected: an empty catalog that nobody uses would stop the one in service.

| Latency | `--timeout` | Before | After |
|---|---|---|---|
| 400 ms | 1 s | `outcome_unknown` | 3.0 s |
| 500 ms | 2 s | `outcome_unknown` | 3.7 s |
| 2 s | 60 s | `outcome_unknown` | 14.2 s |

**Cost.** One more call in each worker's lifetime.

**Tests.** `TestFirstImportWaitsWhileTheClaimOfTheStoreAdvances`, in virtual time, and `TestOnlyOneOfTwoNewCatalogsUsesTheStore`. They replace a test on a real cluster that could pass only on a fast machine.
`TestClaimCountsTheRequestsThatTheStoreHasServed` covers the leader's count. Only the runs above, and the tester's script, cover the daemon's use of the call.
