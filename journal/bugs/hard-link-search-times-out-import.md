# An import of a large tree with a hard link always timed out

**Found** by a model tester, with 400,000 files and `--timeout 1s`. Without the link the import succeeded.

**Cause.** The first file with two names starts a walk of the whole tree, which reported no progress and outlived the call.

**Fix.** The walk reports each name, and ends with the call's context.

**Test.** `TestSearchForHardLinksReportsProgressAndCanBeEnded`.
