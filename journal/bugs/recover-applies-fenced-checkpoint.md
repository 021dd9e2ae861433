# A recovery on a deposed leader made a `fenced` checkpoint the head

A model tester cut the leader off just before a checkpoint, took the workspace over through the new leader, saw the checkpoint fail as `fenced`, and then recovered on the old leader. The rejected checkpoint was the head, and nothing said so.
A rejected deletion was carried out in the same way.

**Cause.** The recovery applied the whole log, because entries past the saved commit index may have been acknowledged. They may as well have been overwritten, and one disk cannot tell.

**Fix.** Such an entry is uncertain, and `cluster recover` prints what became of it. Leaving out the end of a log is the case of a lagging server, which the fence and the audit already handle, so that is the rule.
A revocation is applied all the same. A checkpoint is kept, followed by a copy of the former head. Both get sequences from the new generation, because the lost history may have given `job@2` to other content, and its request id gets no result.
The uncertain commands are independent of each other: one that follows a reply is saved together with that reply's commit index.

**Wrong guess.** The saved commit index seemed enough to find the uncertain entries. But it is written only with the next entry, so after `kill -9` the last acknowledged checkpoint of an idle leader would always have left the head.
Syncing it would add an fsync to each command, and an unsynced write to Pebble stays in the process. So the applier writes its position to the unsynced file `log/commit-hint` before it replies.
Two cases need no hint: an only voter, and a follower among three whose last entry is of the current term, which is a majority with its leader.

**Cost.** One `pwrite` of 16 bytes for each round of the applier, not measured. A leader, or one of five servers, can still have acknowledged entries in doubt: the last ones before a power loss, those whose commit had not reached it, and those on a disk of release 0.3.0.
Such a checkpoint is then reachable only under its new ref, and such a fork or deletion must be repeated.

**Tests.** `gc.TestRecoveryKeepsBothOutcomesOfAnUncommittedCheckpoint`; `consensus.TestRecoveryDoesNotApplyTheEntriesOfAnIsolatedLeader` and `TestRecoveryOfAKilledLeaderAppliesItsLastAcknowledgedCommand`;
`catalog.TestUncertainCheckpointIsKeptBesideTheHead` and `TestUncertainCommandsDestroyNothing`. The tester's reproduction passes.
