# A test's simulated host denied the packs that the test was staging again

CI failed once in `TestFullStagingAdmitsThePacksThatARecoveryLacks`, with the race detector: the head had been rolled back.

**Cause.** The fault was the test's. Its fixture answers every request for a missing pack with "absent", while the test itself stages each pack again. When that took over 15 s, the leader rightly declared the rest lost.

**Fix.** The simulated host of this test reports no pack as absent. Its assertions are unchanged. With a sleep of 20 s before the packs are staged, the old test failed with CI's message, and the new one passed.
