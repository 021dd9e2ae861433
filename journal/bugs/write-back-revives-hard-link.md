# The write-back restores a hard link that the host has deleted

This bug is open. It is the remainder of [a fix](write-back-revives-deleted-file.md) of a model tester's find.

**How it shows.** An isolated job opens a file in `/tmp` for writing, and the file has a second name. The host deletes the first name while the job runs. At the job's end that name is back, and `run` reports no conflict.

**Cause.** The write-back tells a copy from a new file by `trusted.overlay.origin`. Without its index, overlayfs does not set that on the copy of a file with hard links. The fix's entry has the other tests that were considered.

**Mitigation.** `--share` for that directory.

**Test.** `TestWriteBackDoesNotRestoreAHardLinkThatTheHostHasRemoved` is expected to fail.
