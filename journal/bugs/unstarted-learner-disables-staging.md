# A learner that had never started counted toward the staging majority, so one failed voter stopped all staging.

A model tester added a server without starting it, stopped one of three voters and the store, and got `unavailable` for a checkpoint of 5 bytes.

**Cause.** A publication needed receipts from a majority of all members: 3 of 4.

**Fix.** Only voters count. A pack that is staged while a server is a learner is then as safe as one that was staged just before it was added, and that server fetches both.
The leader puts the names into each command, so the catalog is unchanged.

**Test.** `gc.TestLearnerThatNeverStartedDoesNotCountTowardAMajority`. The tester's reproduction passes.
