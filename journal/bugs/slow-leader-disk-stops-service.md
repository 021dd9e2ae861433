# A leader whose fsync takes 3.5 s stays leader, fails every call and expires healthy hosts

A model tester delayed the fsyncs of one of five servers. While it led, every fork and checkpoint failed, and with a grace window of 10 s it expired
25 to 32 of 100 hosts.

**Cause.** A leader stepped down only if one write took 4 s. It applies only what its own log holds, so a call waits for up to two writes, which is
more than a renewal's timeout. A renewal counted as contact only after that wait.

**Fix.** A commit index beyond the leader's own synced log proves that a majority without it is faster. If that lasts 1 s in each of two consecutive
writes, the leader steps down and does not campaign for 8 s. If all disks are slow, nothing commits early and nobody steps down. A renewal now
counts as contact when it arrives, which can only delay an expiry.

**Rejected.** The lag of the applied index as the signal: it also grows under overload, where an election makes things worse. Raft's leadership
transfer: it skips the pre-vote that the rejoin check's fence and `rejoin.pml` rely on, and released servers reject its message.

**Cost.** One election, of up to 2 s.

**Test.** `TestLeaderWithASlowDiskIsReplaced`. The tester's reproduction passes.

The first version counted the lag in ticks, and its test failed once on a loaded machine: a starved loop misses ticks, so the leader
never resigned. The lag is now a duration. With the test process stopped for 85 ms of every 100, the test failed 6 of 6 runs before that change, and none of 6 after it.
