# A leader that was left on a copy of the store flushed staged packs there, and the servers dropped them.

A model tester moved the store as the manual says, and left one server on the old bucket. That server led during an outage of the new one. The staged checkpoint was `corrupt` afterwards.

**Cause.** A copy has the marker, so the leader's own [read-back](../read-back.md) passes there. Hosts have the leader as a second reader, and the leader had none.

**Fix.** A flushed key counts only once a majority of the voters has found it, each through its own settings. The probes get the same test, so no key number is lost.
The leader then [resigns](leader-cut-from-store-never-flushes.md). With five servers a flush costs two more GETs, and none completes while only a minority reaches the store, or runs this release.

**Not chosen.** One test at a server's start, or one key of each batch: either misses a list of endpoints of which only one is the copy.

**Backups.** Until it resigned, such a leader also acknowledged backups that only the copy had, and released the packs of the previous one. A backup is now complete only once a majority finds its manifest.
The schedule tests the newest manifest in the same way, so one in the copy does not refresh the metric. That costs a GET on a majority each minute, and a backup fails while only a minority reaches the store.
The failed backup stays in the copy. `gc.TestBackupToACopyOfTheStoreFails` fails without this.

**Limit.** If a majority of the servers reaches the copy, it counts as the cluster's store.

**Test.** `gc.TestStagedPackReachesTheStoreThatTheLeaderDoesNot/copy`. The tester's reproduction passes.
