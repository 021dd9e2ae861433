# A fork of an ancestor timed out while its import advanced

**Found** by a model tester, with 300,000 changed files and `--timeout 2s`. Each try cancelled the import, and the next started again.

**Cause.** Clients gave every fork a fixed deadline.

**Fix.** The Go client and the SDKs watch the progress of a fork that names a commit or advances, as they do for a mount. Other forks keep their deadline.
The header that makes clients repeat an advancing fork would not do, because the deadline ends the import.

**Cost.** Such a fork is `outcome_unknown` instead of `unavailable` if several of its waits together exceed the timeout with no progress.

**Test.** `TestMountHasNoDeadline`, for the Go client.
