# A host that moved to a new cluster with its `control.json` would stop each leader of that cluster

**Found** by a model tester, by reading. It was not reproduced on a cluster.

**Cause.** Deleting `host.json` lets a data directory join another cluster. `control.json` then reports a command that the new leader lacks, in the same generation, which is the evidence of [an old disk](known-sole-voter-second-history.md).

**Fix.** The file names its cluster, and is ignored in any other.

**Cost.** None.

**Test.** `TestControlStateOfAnotherClusterIsIgnored`.
