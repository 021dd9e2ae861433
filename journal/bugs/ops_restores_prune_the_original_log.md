# Two restores of a named backup deleted the log that had the newest state.

A model tester noted it as a lead. An operator who tries two earlier points, and then wants the end of the original log back, finds its base and segments gone, although collection is suspended and every pack is still there.

**Cause.** Each restore writes a base, and the pruning kept the two newest bases whether or not collection was suspended.

**Fix.** The log is not pruned while collection is suspended. It grows meanwhile, as garbage does, until the first backup or base after `resume-gc`. Named backups are still pruned by their count.

**Test.** `gc.TestBasesStayUntilCollectionResumesAfterRestores`, which lacked the original base without the fix.
