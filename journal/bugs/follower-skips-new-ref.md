# The follower never imported a pull request of an old branch

**Found** by a model tester. The first fetch skipped a branch of two days' age. A later pull request for it got no import, and its jobs waited for `not_found`.

**Cause.** The follower recorded commits, for as long as any ref had them.

**Fix.** It records each ref with its commit. The lines of an earlier release count once, for the refs that have their commits then.

**Cost.** Two refs of one commit give two calls, of which the second only restarts the import's TTL.

**Test.** `TestFollowerImportsANewRefOfASkippedCommit`.
