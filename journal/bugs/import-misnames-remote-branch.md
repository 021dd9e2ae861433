# An import of `upstream/w` had the branch `main`

A model tester saw it once, and a test reproduced it. `git push` in a fork would have sent the commits of `w` to `main`.

**Cause.** Only `refs/heads/` and `refs/remotes/origin/` named a branch. Any other revision counted as a commit ID, which keeps the previous import's branch.

**Fix.** A branch of any remote gives its name, as `git switch w` does. The first component counts as the remote's name.

**Test.** `TestBranchFollowsTheRevision`, which fails without the fix.
