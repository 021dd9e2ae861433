# A commit in a fork moved its parent's branch

**Found** by a model tester, after `git clone --separate-git-dir` with both directories in the mount.

**Cause.** A checkpoint made the path in a `.git` file relative only for a linked worktree.

**Fix.** It also does so for a repository below the mount's path or its job path. A linked worktree's repository names its worktree, which proves that both are in the mount at any path. A separate one does not,
and guessing from the end of the path would redirect a link to an outside `.git`. So a container that sees the mount at an undeclared path is not covered; that path leads to each fork's own mount there.

**Test.** `TestCommitInAForkStaysOutOfItsParentsSeparateGitDirectory`.
