# A restore orders mtimes more finely than rsync compares them

This bug is open. A model tester found it. It is what [the fix for milliseconds](restored-mtimes-below-tool-resolution.md) left.

**How it shows.** A job runs `rsync -a` within the mount, edits a source file without changing its size, checkpoints, runs it again and restores. Both copies then have mtimes in one second, so the next `rsync -a` skips the file. Nothing warns.

**Why it is not fixed.** Each live mtime must follow the request, since an output outside the mount can be that new, and precede the return, since the job may write at once. So keeping k stored seconds apart takes over k - 2 seconds, and about k - 1 on average, whatever the mechanism.
Nearly every restore has several such seconds, and otherwise takes a fraction of one. `timeResolution` is the one constant to change.

Waiting only for files of equal name and size was considered and not built. It would help rsync alone, and a large tree has many such pairs.

**Mitigation.** `--mtimes=stored`, or `rsync --checksum`.

**Test.** `TestLiveTimesKeepTheirOrderInWholeSeconds` is expected to fail.
