# Parallel first changes to files of one snapshot directory can give that directory a new mtime.

A model tester ran `chmod` in four processes, and 27 of 40 directories changed.

**Cause.** Probably a race in overlayfs: a copy-up reads the parent's times, adds its entry and writes the times back, so a second one can read and then restore the first one's temporary value.
A single process does not show it.

**Open.** Tine serializes its own copy-ups, but is not in the path of a job's, and fanotify cannot hold `chmod`. Resetting the mtime at a checkpoint cannot be told from undoing a real creation and removal.

Test, expected to fail: `TestParallelFirstChangesKeepTheirDirectorysMtime`. The tester's reproduction still fails.
