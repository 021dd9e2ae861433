# `cluster recover` leaves out an acknowledged command that the server holds

**Open.** It is what [the fixes of the commit hint](restart-lowers-commit-hint.md) left, by the account of the model that wrote them.

**How it shows.** A follower among five servers logs a command and stops before it hears of the commit. The leader acknowledges the call. A recovery from that follower prints the command as uncertain: a fork or deletion is left out, and a checkpoint is kept beside the head.

**Cause.** The follower and its leader are no majority of five. Its disk looks the same whether the command was committed, or overwritten and rejected.

**Attempt.** Applying the whole log [published fenced checkpoints](recover-applies-fenced-checkpoint.md). The commit hint settles the case of a leader. For a follower, the reply would have to wait until it has synced the commit too; that was not tried.

**Test.** `TestRecoveryOfAFollowerAmongFiveAppliesAnAcknowledgedCommand`, marked as expected to fail. It copies the follower's disk just before the reply that the commit needs.
