# A job of `tine run` deleted the outside worktree of its mounted parent

A model tester ran `git worktree repair` and `remove --force` in the job, and the parent's unsaved file was deleted.

**Cause.** [The test for another repository's worktree](fork-without-worktree-copy.md) used only the job's view, in which the parent's path is the job's own mount, or is hidden.

**Fix.** The daemon also resolves that repository in its own view. The worktree is foreign if the repository is another directory, whose `gitdir` file names the worktree. The cost is one more lookup outside the mount.

**Test.** `TestJobOfRunKeepsTheOutsideWorktreeOfItsMountedParent`.

[Disabled paths](../disabled-worktree-paths.md) have since replaced this fix.
