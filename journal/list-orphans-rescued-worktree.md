# `git worktree list` in a rescue, beside the fenced mount, makes the rescue lose its outside worktree

A model tester found it in the last hour of work. No fix was built, for lack of time.

**Cause.** The fenced mount, or a read-only one at the former path, has another workspace id and so counts as another repository. `repair` then does nothing, and `prune` deletes the worktree's index and `HEAD`. Its files stay. It is a regression against 0.2.0. Discard the fenced mount first.

**Test.** `TestOwnerRepairsAnOutsideWorktreeThatItListedBesideAnUnwritableMount` is expected to fail.
