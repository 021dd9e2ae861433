# A lease that expired during an advance gave `fenced`, and advised discarding a healthy mount

Found by a model tester, who cut a host off for longer than the grace window while it computed an advance.

An advance builds its result in a temporary workspace. The catalog removes a workspace whose lease expires before its first
checkpoint, and the host reported every lost lease as `fenced`. A first import, a rescue and `fork --advance` use such leases too.

`State.CheckHeld` is the one place that words that error. It now gives `unavailable` for a workspace with no checkpoint:
nothing has changed, no other writer has it, and a retry works. Converting the error in each caller would have needed
two copies of the rule, and could not tell the temporary lease from the mount's own.

Test: `TestLeaseThatExpiresBeforeTheFirstCheckpointIsNotFenced`. The tester's reproduction passes.
