# After a worker restart, a rejected restore evicts a retained checkpoint

**Open.** It is what [the fix for rejected restores](rejected-restore-evicts-history.md) left, by the account of the model that wrote it.

**How it shows.** A workspace has `--keep-last 1` and 16 checkpoints that restores have overwritten. Another restore fails between its exemption and its intent, and the worker restarts. The next checkpoint trims `job@1`.

**Cause.** Until the intent is stored, only the worker's memory has the note that the exemption must be withdrawn.

**Attempt.** That note fixed the case without a restart. Storing it before the exemption is requested would cost each restore one more synced record; it was not tried.

**Test.** `TestRestoreThatFailsBeforeItsIntentAndARestartEvictsNoExemption`, marked as expected to fail.
