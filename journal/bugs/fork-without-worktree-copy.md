# A fork that had deleted or renamed its copy of a linked worktree could delete the parent's, with its unsaved files

A model tester ran `git clean -ffdx` in the fork, and then `git worktree prune`, `repair` and `remove --force`. A worktree outside the mount was known to be lost in the same way.

**Cause.** The daemon [rewrites `gitdir`](fork-removes-parent-worktree.md) only if the mount has the worktree's `.git` file. Without one, `gitdir` kept the parent's path.

**Fix.** The daemon then reads the `.git` file at the recorded path, as the command sees it. If that names an existing repository other than the mount's, `gitdir` gets a path that does not exist, and git takes the worktree for deleted.
A worktree that names this repository, or none, is left alone, so `repair` still works after a workspace has moved. The cost is two lookups outside the mount for each such worktree and `git worktree` command.

Looking for the `.git` file in the mount's base was the first idea, and was not built. It would miss a fork of the fork, and every worktree outside the mount.

**Tests.** `TestForkWithoutACopyOfAWorktreeKeepsTheParentsFiles` failed before the fix, and the tester's script passes. `TestWorktreeOutsideTheMountStaysWithItsWorkspace` checks the moved workspace.

[Disabled paths](../disabled-worktree-paths.md) have since replaced this fix.
