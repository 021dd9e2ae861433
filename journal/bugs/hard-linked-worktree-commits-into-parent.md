# A commit in a fork's linked worktree went into the parent's repository, once its `.git` file had a second name

**Found** by a model tester, with `cp -al`.

**Cause.** [The checkpoint's conversion](checkpoint-breaks-worktree-move.md) skipped hard links, because names at different depths need different contents.

**Fix.** Each such name is saved as a file of its own, with its relative path. So they are no longer one file in a fork.

**Test.** `TestHardLinkedWorktreeStaysInItsFork`.
