# After `mount --force`, one `git worktree list` keeps `git worktree repair` from finding the workspace's own outside worktree

A model tester listed the worktrees in the new mount while the fenced one still existed, and then discarded that. `repair` did nothing, and git called the worktree prunable. `git worktree repair PATH` still works.

**Cause.** The fenced mount counts as [another repository that has the worktree](fork-without-worktree-copy.md), so `gitdir` gets a path that does not exist. Nothing undoes that.

**Open.** No fix was built, for lack of time. Undoing the rewrite once the other repository is gone would let [a fork delete the worktree of an unmounted parent](fork-removes-parent-worktree.md) in more cases.
A fix has to recognize a mount of the same workspace.

**Test**, expected to fail: `TestRepairTakesAnOutsideWorktreeThatWasListedBesideAFencedMount`.
