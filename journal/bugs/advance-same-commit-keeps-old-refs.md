# An advance to the commit that was checked out left HEAD detached and the branch old

Found by a model tester, with a merge queue's order: advance to the detached import of a commit, then to the branch that now has
it. The shortcut for an equal checkout compared only commits and files.

It now also compares the text of `HEAD`, the import's state and each of the target's refs. The tester also saw that a branch which
an advance creates had no upstream, so `git pull` failed. It now tracks `origin`.

Test: `TestAdvanceToTheSameCommitSetsTheRefs`. The tester's reproduction passes.
