# A restore that brought back a large sparse file gave up the order of mtimes in a nearly empty layer

A model tester restored an empty file of 20 GiB with `--max-bytes 128MiB`, and got the warning that the mount of 24 files was too large. It was a regression of [the estimate of free space](restore-copies-exhaust-layer.md).

**Cause.** That estimate counted the apparent size of each restored file.

**Fix.** It subtracts the holes, which a restore does not write. Files that release 0.1.0 stored have no such count, and still count whole.

**Test.** `TestHolesOfARestoredFileTakeNoSpace`. The tester's script passes.
