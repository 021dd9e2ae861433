# A leader that alone could not reach the store stayed leader, and flushed nothing.

A model tester dropped one of five servers' packets to the store after an outage. A staged workspace could not be mounted until that server was killed.

**Cause.** Only the leader flushes, collects and backs up, and its leadership did not depend on the store.

**Fix.** While a pack is staged for over 5 s, or the leader's marker check or a confirmation has failed, it writes a probe that a majority must find. It resigns if that fails,
then succeeds on a follower in half of the time, and then fails again. The third step keeps the end of an outage from causing an election, and the shorter timeout keeps a slow store from doing so.
The successor is whichever server wins, and repeats the test. A leader whose probe only times out, while it confirms or flushes packs, stays.

**Test.** `gc.TestStagedPackReachesTheStoreThatTheLeaderDoesNot/partition`. The tester's reproduction passes.
