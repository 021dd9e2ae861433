# A detached import of a commit of the trunk went when the trunk was trimmed

**Found** by a model tester, with `--keep-last` on the trunk and a forced push. In a run with `follow --also`, 21 of 23 pull requests could not be forked afterwards.

**Cause.** The import returned the trunk's checkpoint, and nothing else retained it. The follower also counted the tip of its branch as imported for every other ref.

**Fix.** The import forks that checkpoint into the commit's own workspace, which uploads nothing, and [sets its TTL](detached-import-ttl-ignored.md). It still returns the trunk's checkpoint, which is what the ref names until the trim.
The follower counts only detached imports.

**Cost.** One more workspace for each such commit.

**Test.** `TestDetachedImportKeepsItsCommitForItsTTL`. The tester's reproduction passes.
