# A leader that alone could not reach the store stayed leader, and flushed nothing.

A model tester dropped one of five servers' packets to the store after an outage. A staged workspace could not be mounted until that server was killed.

**Cause.** Only the leader flushes, collects and backs up, and its leadership did not depend on the store.

**Fix.** While a pack is staged for over 5 s, or the leader's marker check or a confirmation has failed, it writes a probe that a majority must find. It resigns if that fails,
then succeeds on a follower in half of the time, and then fails again. The third step keeps the end of an outage from causing an election, and the shorter timeout keeps a slow store from doing so.
The successor is whichever server wins, and repeats the test. A leader whose probe only times out, while it confirms or flushes packs, stays.

**Test.** `gc.TestStagedPackReachesTheStoreThatTheLeaderDoesNot/partition`. The tester's reproduction passes.

**It returned with bundles.** Followers write those, so no pack was late, and their writes counted as the progress of a leader that was only busy. A model tester lost 222 of 237 checkpoints in a restore after 60 s of such a partition, and three imports in a row failed.
Failing backups now start the test too, and only the leader's own flushes, confirmations and segments count as progress. The test is `gc.TestLeaderWithoutTheStoreResignsWhileFollowersWriteBundles`.

**The handover took up to 40 s, and a restore may lose only ten.** The test began at a poll every 5 s, and each of the leader's two probes could take 10 s.
A follower could have written the segments instead. That needs a new call, and helps neither imports nor a new leader that cannot read the end of the log.

Now a change that is not backed up after 3 s starts the test at once, and the leader's probes count as failed after 1.5 s, or after four times what the follower took. They bypass the limit on requests, so a long queue does not look like a lost store.
A late probe still runs to its end, because a canceled one leaves its object in a slow store. In virtual time the leader resigns 3.1 s after the test starts, instead of 20.1 s: `manager.TestLeaderResignsOnlyIfItAloneHasLostTheStore`.
The test with three real servers took 9 s once, with its setup. A successor that has lost the store too adds about 6 s.
