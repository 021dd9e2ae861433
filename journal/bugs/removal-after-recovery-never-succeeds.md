# After a recovery with two servers gone, `remove-server` advised a repetition that never succeeded

A model tester recovered five servers of which two were gone, with one staged pack lost.

**Cause.** A removal waits until the others have every staged pack. A pack counts as lost only once every member that is not being removed lacks it, so the second server blocked the removal of the first.

**Fix.** A server that is down, and has not registered since the recovery, has given no receipt that counts. Its removal waits for no pack. `stage.pml` has the rule.

**Cost.** None.

**Test.** `TestServersThatNeverReturnedFromARecoveryAreRemovedOneByOne`.
