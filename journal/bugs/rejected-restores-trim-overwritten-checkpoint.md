# Sixteen rejected restores trimmed the checkpoint that an earlier restore had overwritten

**Found** by a model tester, who retried a restore while a job appended to a file, under `--keep-last`.

**Cause.** Each try exempted its head before it changed a file, and so evicted the oldest of 16 exemptions.

**Fix.** The eviction waits for the next checkpoint, and a restore that is rolled back withdraws its exemption before that. The list of restores that a new mount replays had the same fault, and has the same fix.
Exempting the head only after the exchange would leave it unprotected if the rollback fails.

**Cost.** One more commit for a rejected restore. At first the try still counted if an outage or a crash prevented that commit.
The mount's record has the ended restore, so the next save now sends the withdrawal again. The try still counted if that failed too, until [a later fix](rejected-restore-evicts-history.md).

**Test.** `TestRejectedRestoresTrimNothingThatARestoreOverwrote`. The tester's reproduction passes.
`TestCrashAfterARollBackTrimsNothingThatARestoreOverwrote` loses the checkpoint without the repetition.
