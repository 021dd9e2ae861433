# A restore that is rejected as `fenced` has replaced the mount's files

**Open.** A model tester found it. It is what [the fix of its report](fenced-restore-hides-its-exchange.md) left.

**How it shows.** Another host takes the workspace between a restore's exchange and its checkpoint. The call is `fenced`, yet the mount and its rescue have the target's files.

**Cause.** The replaced files are deleted before the checkpoint, and a fenced mount is read-only, so nothing can put them back.

**Attempt.** The error, `status` and `rescue` now name the checkpoint with the earlier contents. A rollback needs the replaced files until the commit, and a write to a fenced layer; it was not tried.

**Test.** `TestRestoreThatIsRejectedAsFencedKeepsTheFiles`, marked as expected to fail.
