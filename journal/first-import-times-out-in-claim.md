# A new cluster's first import gives `outcome_unknown` if its `--timeout` is below several of the store's latencies

A model tester saw it in 6 of 6 runs with `--store-latency 500ms` and `--timeout 2s`. With `--timeout 20s` the first import took 6.0 s, and the second 1.8 s. Nothing is lost, and it happens once for each catalog. Release 0.2.0 does not have it.

**Cause**, by reading. Before a catalog's first publication the leader claims the store, so that no second catalog can use it: it lists, writes and lists again. The host counts none of those requests as progress.

**Open.** No fix was built, for lack of time. A claim at the server's start would let an empty catalog that nobody uses stop the one in service. Reporting progress from within `Publish` needs a change of the protocol.
Removing the claim would bring back a loss of data. A longer `--timeout` avoids the error.

**Test.** `TestFirstImportOutlastsItsTimeoutOnASlowStore` is expected to fail.
