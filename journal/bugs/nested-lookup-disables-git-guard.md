# After any workspace had saved a nested worktree, a fork with an uncached directory could delete its parent's linked worktree

A model tester ran `git worktree repair` and `remove --force` in a new fork, in a store outage and also with 30 ms of store latency. The parent's unsaved file was deleted. It was a regression of [the fix for nested repositories](fork-removes-parent-worktree.md).

**Cause.** A mount watched nothing until the lookups of all remembered paths had succeeded, not even its own cached `.git`.

**Fix.** Each path is watched as soon as it is found: the cached ones before the job starts, and the root's repository first. A failed lookup affects only its own path, which is tried again at the next restore or restart.

**Test.** `TestUnreadableNestedPathHidesNoOtherWatchedPath`. The tester's script passes with both triggers.
