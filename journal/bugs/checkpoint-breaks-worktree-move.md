# In a fork or a later mount, a linked worktree that `mv` moves to another depth loses its repository until its `.git` file is repaired

**Found** by a model tester who tried to break [the fix](fork-commits-into-parent-worktree.md) that makes a worktree's `gitdir:` relative. git then says "not a git repository". No file is lost. 0.2.0 did not have this fault, but its forks committed into the parent.
At first it also hit git 2.39's `git worktree move`, and the mount in which the job had added the worktree, after any checkpoint.

**Cause.** A relative path depends on the worktree's depth. git 2.39 assumes an absolute one, and does not rewrite the `.git` file in a move. git 2.56 rewrites it.

**Fixed** for that first mount: it keeps git's absolute path, and only the checkpoint has the relative one. This was first dismissed, for two reasons that were small:

| Obstacle | Remedy |
|---|---|
| A capture takes a moved directory from the head without reading it, so forks would get the wrong depth | The capture lists each `.git` file below a moved directory again |
| The mount differs from its head for good | As with git's index, comparisons convert the file, and a restore checks it by mode and mtime |

A checkpoint no longer writes into the mount, so a rescue now saves a relative path too. `mv` leaves the repository's `gitdir` file stale, so the proof that a target is inside the mount compares only the mount's path there.

**Fixed** for `git worktree move` in any mount. When [the daemon sees that command start](fork-removes-parent-worktree.md), it makes the named worktree's `.git` file absolute, as git 2.56 would.
Other worktrees keep the relative path, which also works in a container.

**Open** for `mv` in a mount that gets the file from a checkpoint. A rename cannot be held, and git fails on the `.git` file before it opens any that the daemon watches. No content is right there at every depth: a relative path depends on the depth, and an absolute one on where each container sees the mount.
git's own `worktree.useRelativePaths` has the same limit after `mv`.

**Tests.** `TestLinkedWorktreeCanBeMovedAfterACheckpoint` and `TestGitMovesALinkedWorktreeInALaterMount` failed before the fixes. `TestLinkedWorktreeCanBeMovedInALaterMount` is expected to fail.
