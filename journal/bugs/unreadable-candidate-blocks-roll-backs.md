# One unreadable checkpoint stopped every roll-back of a recovery

**Found** by a model developer, who read the code while fixing [the audit](unreadable-pack-stalls-audit.md). A test reproduced it: two workspaces lost their staged heads, and the store rejected the reads of one pack that only the first needed.
Neither was rolled back, so neither could be forked or mounted, and `cluster status` named no checkpoint.

**Cause.** The leader always took the first row of the queue of roll-backs, and an error restarted the task at that row.

**Fix.** The pass goes on behind a row whose candidate is unreadable, lists that checkpoint in the status, and is repeated after at most 10 s. An ancestor still waits for its forks, because its roll-back releases their candidates.

**Rejected.** Taking the next older candidate would roll back over a checkpoint whose data may be whole. Starting the audit beside a pending roll-back gains little: it cannot end before that checkpoint is readable, and each call audits what it needs.

**Cost.** None without an unreadable pack. The catalog's format and commands are unchanged.

**Test.** `TestUnreadableCandidateDelaysOnlyItsOwnRollBack`, which timed out without the fix.
