# `cluster recover` on a lagging server drops checkpoints that the store's log has

**Found by** a model tester, as a lead. In a run with five servers it recovered on one that had been paused, and that `cluster status` showed as `follower`. The recovery succeeded without a warning, and lost 2,059 acknowledged checkpoints, the oldest 67 s before the kill.

**How it showed.** Pause a follower among three, make 20 checkpoints, wait 4 s, kill all servers, and recover on that follower. The workspace had 1 of its 21 checkpoints.

**Cause.** The recovery trusted the operator's choice of disk. The runbook said to choose the newest, but no command shows that of stopped servers. The backups' log had the proof all along, and only `--start-alone` read it.

**Fix.** The recovery fails, and leaves the disk as it was, if the store has a later entry of the same generation, or the record of a later restore or recovery. The error names the ways out. In the case above it gave entries 13 and 33, and a restore then had all 21 checkpoints.

| Choice | Why |
|---|---|
| The comparison uses the last entry that the recovery applies, not the last one in its log | A cut-off leader's uncommitted tail could otherwise hide later commits, and an uncertain entry that the store has is known to be committed |
| The listing starts at that entry | The whole log since a large base can have 100,000 segments, which would use up the timeout of 5 s before the end was seen |
| A store that fails gives only a warning | A recovery must work in an outage. The loss is then still possible |
| `--accept-loss` skips the check | A restore can be impossible, as with a corrupt base, and the operator would have to cut off the store to get past the check |
| The recovery does not replay the missing entries | That is a restore, which exists and checks the log's digests |

**Cost.** About seven more requests in a recovery, within an existing timeout. A script that recovers an old disk on purpose needs the flag, as the end-to-end tests' `saveCatalog` does.

**Wrong guess.** The test first waited until the log had the leader's `match_index`. A status is refreshed only at each tick, so under load that index preceded the fork, and the test failed once.

**Tests.** `TestRecoveryRejectsADiskThatLacksEntriesOfTheStore` and `TestRecoveryRejectsADiskThatPrecedesAnotherRecovery` fail without the fix. Two more beside them cover the flag and the outage.
