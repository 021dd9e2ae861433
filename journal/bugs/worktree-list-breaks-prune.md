# `git worktree list` on the host could make a concurrent `git worktree prune` in a container drop a worktree that exists

A model tester ran both in loops. About one `prune` in 200 deleted the worktree's `HEAD`, index and reflog. Its files stayed.

**Cause.** The [rewrite of `gitdir`](fork-removes-parent-worktree.md) for each command's path brought it in. Nothing kept the file as it was until that command had read it.

**Fix.** A `git worktree` command holds a lock until it exits, which it shares with those that see the mount at the same path. Any other waits for it.
The cost is that wait, of at most 5 s for each command ahead. After that time the file is rewritten anyway, so a `prune` that is stopped for as long can still meet the race.

Leaving out the rewrite for `list` was rejected: it would print the parent's paths, which scripts pass to `rm`.

**Tests.** `TestViewLockIsHeldUntilItsProcessExits` and `TestViewLockIsTakenOverAfterTheTimeout` check the lock alone. The tester's script failed twice in two runs before the fix, and passed twice after it.
