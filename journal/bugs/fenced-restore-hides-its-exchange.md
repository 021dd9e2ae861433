# A restore that gave `fenced` had replaced the files, and the rescue did not say so

**Found** by a model tester on 0.3.0: another host took the workspace while the restore's checkpoint waited for the store. The advised rescue had the target's files, with no warning.

**Cause.** The rescue warned only of an exchange that was incomplete. Only the first error said that the files were restored, and nothing named the checkpoint with the earlier ones.

**Fix.** While the latest intent is applied, has not succeeded, and the head is still its `From`, the error, each repetition, `status` and `rescue` name that checkpoint. The record has the intent, so this outlasts a restart.

**Why the files are not put back.** The old ones are deleted before the checkpoint, and a fenced mount is read-only. Nothing is lost: the restore has saved them, and the workspace has no checkpoint of the restore.

**Cost.** None. `docs/guarantees.md` had this limit only for a mount that is fenced during the exchange.

**Tests.** `TestRestoreThatIsFencedAfterItsExchangeNamesTheEarlierContents` failed before the fix. `TestMountThatIsFencedAfterAFinishedRestoreHasNoWarning` is its control.
The tester's script no longer reached the exchange, because a restore now stores its files again in a store that hangs. It does with a store that is limited to 0.7 requests a second.
