# While the store hung, an import's check of reused data outlasted `--timeout`.

A model tester stopped MinIO, and ran twelve imports of an unchanged directory with `--timeout 5s`. They failed after 25, 50 and 75 s, four at a time. Release 0.2.0 has no such check.

**Cause.** [The check](import-inherits-lost-pack.md) reported the clock as its progress, since each of its reads has a timeout. That also covered its wait for one of four slots.

**Fix.** Its progress is that of the store, plus the objects that checks visit, since a walk of new nodes needs no store. The twelve imports now fail after 5.1 to 5.6 s.

The listing of a git import's packs at first still counted as progress for as long as it ran, and so kept every check of the host waiting. It now counts the nodes that it has read.

**Tests.** `TestReuseCheckTimesOutOnlyWithoutProgress` and `verify.TestListingOfPacksProgressesOnlyByItsReads`.
