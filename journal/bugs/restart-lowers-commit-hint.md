# A restart lowered the commit hint

**Found by** a model tester, within an hour of the fix of [recover-applies-fenced-checkpoint](recover-applies-fenced-checkpoint.md), which caused it.

**How it showed.** A leader was killed, started once without a majority, and then recovered. Its last acknowledged checkpoint
was renumbered and the head rolled back, or its last acknowledged fork was gone: 2 of 2 runs each.

**Cause.** The applier wrote its position to `commit-hint` after every round. A restarted server replays only up to the commit
index in its log, which lacks the last write, so the hint went from index 16 to 15.

**Fix.** The directory remembers the commit index that it had when it was opened, and saves no position up to that.

**Cost.** One read of 16 bytes at a start.

**Test.** `TestRestartWithoutAMajorityKeepsTheLastAcknowledgedCommandCertain`, which failed without the fix.

## The same loss after a power loss

The hint was never synced, so a power loss of the leader had the same effect. Now a server that has a caller waiting, and is not the
only member, syncs the hint before it replies. An error of that file stops the server, like any other of its disk.

**Rejected.** Applying uncertain forks would have given them other ids and generated names than their callers were told, and
left the checkpoints renumbered. A sync in the background only narrows the window.

**Cost.** One more `fdatasync` for each round of the leader's applier. `BenchmarkCommit` with three servers, one run of a second on
a shared machine: the median for one client went from 0.69 to 0.91 ms, the rate of 512 clients from 47,700 to 46,500 calls/s, and
that of 4,096 from 60,700 to 52,700.

**What remains.** A follower among five, or one whose term has risen, learns of a commit after the caller. If it has not, or has
lost that in a power loss, its last entries are uncertain, and `cluster recover` names them.

**Test.** `TestRecoveryOfALeaderAppliesItsLastAcknowledgedCommandAfterAPowerLoss`, which failed without the sync.
