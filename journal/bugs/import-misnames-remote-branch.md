# An import of `upstream/w` had the branch `main`

A model tester saw it once, and a test reproduced it. `git push` in a fork would have sent the commits of `w` to `main`.

**Cause.** Only `refs/heads/` and `refs/remotes/origin/` named a branch. Any other revision counted as a commit ID, which keeps the previous import's branch.

**Fix.** A branch of any configured remote gives its name, as `git switch w` does. Through a gateway the client resolves it, since the host has no list of remotes.

**Wrong guess.** The first fix took the first component as the remote's name. A model tester saw that `refs/remotes/pull/17/merge`, which GitHub Actions checks out, then gave the branch `17/merge`, and a remote named `team/alice` gave `alice/w`.

**Cost.** One `git remote` for a revision under `refs/remotes/`.

**Test.** `TestBranchFollowsTheRevision`, which fails without the fix.
