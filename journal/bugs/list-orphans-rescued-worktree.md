# `git worktree list` in a rescue, beside the fenced mount, made the rescue lose its outside worktree

A model tester found it. `repair` then did nothing, and `prune` deleted the worktree's index and `HEAD`. Its files stayed. It was a regression against 0.2.0.

**Cause.** The fenced mount, or a read-only one at the former path, has another workspace id and so counted as another repository. [The earlier fix](list-breaks-worktree-repair.md) accepted only mounts of the same workspace.

**Fix.** For a recorded owner of the worktree, a read-only mount and a mount of another of its owners do not count either. Skipping the check for every owner was not built: a parent could then take back a worktree that its mounted fork has taken over.

**Cost.** For an owner, the check reads the owner file once for each mount of the host.

**Test.** `TestOwnerRepairsAnOutsideWorktreeThatItListedBesideAnUnwritableMount` failed before the fix.

[Disabled paths](../disabled-worktree-paths.md) have since replaced this fix.
