# `cluster recover` leaves out an acknowledged command that the server holds

**Open.** It is what [the fixes of the commit hint](restart-lowers-commit-hint.md) left, by the account of the model that wrote them.

**How it shows.** A follower among five servers logs a command and stops before it hears of the commit. The leader acknowledges the call. A recovery from that follower prints the command as uncertain: a fork or deletion is left out, and a checkpoint is kept beside the head.

**Cause.** The follower and its leader are no majority of five. Its disk looks the same whether the command was committed, or overwritten and rejected.

**Attempt.** Applying the whole log [published fenced checkpoints](recover-applies-fenced-checkpoint.md). The commit hint settles the case of a leader. 
**No fix is possible.** Take two runs that are equal until the follower has synced the command and sent its reply. In one, a third server logs it too, and the call is acknowledged. In the other, the leader and this follower are cut off,
the other three overwrite the entry, and the caller is told `fenced`. The recovery has only this disk, which is the same in both, so one of the two callers gets a wrong result. Naming the call is all that it can do.

| Option | Why it does not help |
|---|---|
| The reply waits until a majority has synced the commit | It adds a round trip and a sync to every call, and the two followers outside that majority are as before |
| The reply waits for all five | One stopped server then stops the service |
| The recovery asks the hosts | They keep only the highest index that they have seen. An overwritten entry has that index too |
| The recovery reads the backups' log | It has the entry only if the others ran on for seconds. Such a recovery [is rejected](recover-ignores-newer-log.md), since `cluster restore` loses less |

The same follower may also lack the command altogether, since a commit needs only three. So the runbook recovers where the data is newest: a majority's disks always include the command, and the leader's includes its commit.

**A leader of 0.3.0.** A model tester showed the same effect among three servers. Release 0.3.0 writes no commit hint, and the commit index in its log lags by one batch. After a SIGKILL of that leader, a recovery by 0.4.0 on its disk
kept an acknowledged checkpoint beside the head, in 4 of 4 runs. That did not happen in one run after SIGTERM, or in two with 0.4.0 throughout. The disk is the same whether or not a follower had logged the batch, and the release cannot be changed.
So the upgrade's steps say to stop the servers with SIGTERM, and to prefer a follower for a recovery.

**Test.** `TestRecoveryOfAFollowerAmongFiveAppliesAnAcknowledgedCommand`, marked as expected to fail. It copies the follower's disk just before the reply that the commit needs.
