# After `suspend-gc` has returned, the leader still sends the retries of a deletion

A model tester let the store reply 503, suspended collection, and saw the DELETE again.

**Cause.** A cycle tested for the suspension once for each batch, before the store's retries.

**Fix.** The call cancels the running cycle, and replies when that has ended. A request that the store already has may still take effect.

**Cost.** None.

**Test.** `TestSuspensionEndsTheRunningDeletion`. The tester's script no longer reaches its trigger, because its backup now keeps those packs.
