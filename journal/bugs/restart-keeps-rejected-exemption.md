# After a worker restart, a rejected restore evicted a retained checkpoint

**Found** by the model that wrote [the fix for rejected restores](rejected-restore-evicts-history.md), as what that left.

**How it showed.** A workspace had `--keep-last 1` and 16 checkpoints that restores had overwritten. Another restore failed between its exemption and its intent, and the worker restarted. The next checkpoint trimmed `job@1`.

**Cause.** Until the intent was stored, only the worker's memory had the note that the exemption must be withdrawn.

**Fix.** The mount's record gets that note before the exemption is requested, and the write of the intent removes it. The next worker withdraws the exemption before its first save, if the head is still the noted one.

**Rejected.** A restarted worker could withdraw the exemption of every head without a note. That needs no write, but costs each mount a commit after each restart, and removes the entry of a restore that succeeded without a new checkpoint.

**Cost.** One more synced write of the record in each restore and advance. It was not timed.

**Test.** `TestRestoreThatFailsBeforeItsIntentAndARestartEvictsNoExemption`, which was marked as expected to fail.
