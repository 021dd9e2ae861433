# A restore that ran out of space added a directory of the base to the mount's root

**Found** by a model tester on 0.3.0. A job had deleted 300 directories of the base in a nearly full layer, and the restore that brings them back was rejected.
The root then had `tine-conflict-…-graft-N`, which the next checkpoint saved. Once the code was `internal`, with "invalid cross-device link".

**Cause.** Overlayfs copies a graft up before it renames it. If the rename then fails, the graft stays in the staging directory, and the rollback did not know its name as the restore's own.
So it kept the graft as a job's write. Overlayfs reports a redirect that it cannot store as `EXDEV`.

**Fix.** `ownName` matches the grafts, for a rollback and for a rescue. That `EXDEV` is reported as `ENOSPC`.

**Wrong guess.** The tester's script passed before this fix, in 8 of 8 rounds, also with the space freed before the next checkpoint. The cause was still there.
The likely reason, which was not confirmed, is that the redirect now fits in an inode of 512 bytes, while existing images keep their smaller inodes.

**Cost.** None.

**Test.** `TestRollBackDeletesAGraftThatWasNotRenamed` creates the leftover itself, and failed before the fix. No test produces the `EXDEV`.
