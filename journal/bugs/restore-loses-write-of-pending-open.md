# A write whose `open` waited across a restore was lost

Found by a model tester, who made the open wait for another process's read lease. The restore, the write and its `fsync` all
succeeded, and no file had the data. A long copy-up makes an open wait in the same place.

The restore tested the layer's own file for writers. A waiting open is counted only on the overlay's inode, and reaches the
layer's file later. The check of a slot now also asks for a read lease on the overlay's file, which the kernel denies while such an
open is in progress. It does so only in slots: at a live path, the lease could fail a job's open with `O_NONBLOCK`.

An open that has resolved its path, and is not scheduled again during the whole exchange and clean-up, is
[a case of its own](restore-loses-write-of-resolved-open.md).

Test: `TestRestoreIsRejectedWhileAnOpenForWritingWaits`, which fails on 8467e9d. The tester's reproduction passes.
