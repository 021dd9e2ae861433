# A restored output looks fresh if its newer input is a directory

This bug is open. A model tester found it with make, and with cargo's `rerun-if-changed`.

**How it shows.** A job deletes a file in a directory that is a prerequisite, checkpoints, builds and restores. make then keeps the output that lists the deleted file. Nothing warns.

**Cause.** The output gets a live mtime. The search for newer unchanged entries (`addEditedFiles`, `addNearestFiles` and `hasNewerFile`) takes only regular files, so the directory keeps its old one. The code omits symlinks too, which was not run.

**No fix was tried.** It needs a plan node for an unchanged directory, which the rollback, the limits on copies and the search of large mounts must all handle.

**Mitigation.** `touch` the directory after the restore.

**Test.** `TestOutputOfANewerDirectoryStaysStale` is expected to fail.
