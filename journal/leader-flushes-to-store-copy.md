# A leader that was left on a copy of the store flushed staged packs there, and the servers dropped them.

A model tester moved the store as the manual says, and left one server on the old bucket. That server led during an outage of the new one. The staged checkpoint was `corrupt` afterwards.

**Cause.** A copy has the marker, so the leader's own [read-back](read-back.md) passes there. Hosts have the leader as a second reader, and the leader had none.

**Fix.** A flushed key counts only once a majority of the voters has found it, each through its own settings. The probes get the same test, so no key number is lost.
The leader then [resigns](leader-cut-from-store-never-flushes.md). With five servers a flush costs two more GETs, and none completes while only a minority reaches the store, or runs this release.

**Not chosen.** One test at a server's start, or one key of each batch: either misses a list of endpoints of which only one is the copy.

**What remains.** Until it resigns, such a leader writes its backups to the copy. If a majority of the servers reaches the copy, it counts as the cluster's store.

**Test.** `gc.TestStagedPackReachesTheStoreThatTheLeaderDoesNot/copy`. The tester's reproduction passes.
