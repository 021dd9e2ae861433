# A rejected restore could still trim a checkpoint that an earlier restore had overwritten

**Found** by a model reviewer, as the stated limit of [an earlier fix](rejected-restores-trim-overwritten-checkpoint.md). With `--keep-last 1` and 16 earlier restores, `job@1` was gone after one rejected restore and a checkpoint.

**Causes.** A save went on if it could not withdraw the rejected restore's exemption, and its checkpoint evicted the oldest one.
The reproduction found a second path, which needs only one fault: a restore that failed between its exemption and its intent, through a lost reply or a full disk, never withdrew it.

**Fix.** The restorer notes the head before it asks for the exemption, and a stored intent clears that note. A save that cannot reach the catalog for the withdrawal is `unavailable`, and the next one tries again.

**Left.** The note was only in memory, until [a later fix](restart-keeps-rejected-exemption.md).
A rejected restore still counts after an error of the record other than `no_space`: the disk may then have the intent, and the restore that the next worker finishes needs the exemption.

**Cost.** One more commit after such a failure. A checkpoint whose withdrawal fails is rejected, where it might have succeeded.

**Tests.** `TestSaveWaitsForTheWithdrawalOfARejectedRestore` and `TestRestoreThatFailsBeforeItsIntentEvictsNoExemption`. Both lost `job@1` before the fix.
