# A restart lowered the commit hint

**Found by** a model tester, within an hour of the fix of [recover-applies-fenced-checkpoint](recover-applies-fenced-checkpoint.md), which caused it.

**How it showed.** A leader was killed, started once without a majority, and then recovered. Its last acknowledged checkpoint
was renumbered and the head rolled back, or its last acknowledged fork was gone: 2 of 2 runs each.

**Cause.** The applier wrote its position to `commit-hint` after every round. A restarted server replays only up to the commit
index in its log, which lacks the last write, so the hint went from index 16 to 15.

**Fix.** The directory remembers the commit index that it had when it was opened, and saves no position up to that.

**Cost.** One read of 16 bytes at a start.

**Test.** `TestRestartWithoutAMajorityKeepsTheLastAcknowledgedCommandCertain`, which failed without the fix.
