# After `mount --force`, one `git worktree list` kept `git worktree repair` from finding the workspace's own outside worktree

A model tester listed the worktrees in the new mount while the fenced one still existed, and then discarded that. `repair` did nothing, and git called the worktree prunable. `git worktree repair PATH` still worked.

**Cause.** The fenced mount counted as [another repository that has the worktree](fork-without-worktree-copy.md), so `gitdir` got a path that does not exist. Nothing undid that.

**Fix.** Before it calls a repository another one, the daemon compares its inode with the same directory in each mount of the same workspace. That costs a lookup in each of those.

Undoing the rewrite once the other repository is gone was not built: it would let [a fork delete the worktree of an unmounted parent](fork-removes-parent-worktree.md) in more cases.

**Test.** `TestRepairTakesAnOutsideWorktreeThatWasListedBesideAFencedMount` failed before the fix.

[Disabled paths](../disabled-worktree-paths.md) have since replaced this fix.
