# `NAME@git:COMMIT` forked a commit of a deleted workspace that had had the name

**Found** by a model tester, who forked an ancestor of `main`, deleted `main`, and imported another repository under that name. The old commit could be forked for seven more days.

**Cause.** A detached import was tied to its trunk by name alone.

**Fix.** Workspace ids grow, so a detached import with a lower id than its trunk belongs to an earlier one. A ref ignores it, and an import of that commit replaces it. No new field is needed, and old imports are covered.

That alone would have made a follower's pull requests unforkable after it had repaired a deleted trunk, since it counted them as imported. It now starts over when it finds its workspace missing.

**Cost.** After a trunk is deleted and imported again, its detached commits must be imported again too. The follower does so for those of the last day.

**Test.** `TestDetachedImportOfADeletedTrunkIsNoCommitOfTheNextOne`. The tester's reproduction passes.
