# After a recovery of the catalog, a mount gave a restore's mtime to files that the restore had not touched

Found by a model tester. A mount looked for the restore's result at the next sequence, which a recovery skips, and fell back to
the head. It now lists the history for the oldest later checkpoint, which is also nearer than the head if `--keep-last` has
trimmed the result. Only such mounts pay for the listing.

Test: `TestMountFindsARestoreAfterAGapOfSequences`. The tester's reproduction passes.
