# A full host disk under sparse images

## Problem

A volume accepts a write when it has free blocks of its own. Its image needs a host block only at writeback, seconds later. If the
host has none, accepted data is lost, and a failed journal write stops the volume. Allocating 500 images of 64 GiB is no option.

## Tine's own writers

Each volume's limit (`reserved_clusters`) is its usage plus the host's free space, less a margin and less all accepted but
unwritten data. It is updated every 50 ms, but one writer cannot overrun it at any speed. The cache is evicted three margins
earlier, because a refused write cannot be retried.

Data under writeback is neither delayed nor allocated. Leaving it out, and preallocating all of a large file, overran a 256 MB disk in
2 of 5 runs. Pending bytes now fall only as the device completes writes, and preallocation takes at most 1/64 of the allowance per region and tick:
0 of 16.

## Another program

`TestBusyLayerSurvivesDiskFilledByAnotherProgram` has a job that edits and fsyncs without pause while the test fills the disk, takes
the ballast too, and checkpoints. Each step below was added because the one before failed.

| Step | Result |
|---|---|
| A ballast file, released as free space nears zero (an earlier test, with an idle job) | 8 of 8 failed: an ext4 writer lingers near zero, and takes what is released |
| Release it only just before a flush. Make allocation first-fit, and preallocate the journal, the inode table and the start of the data area | Passed 16 of 16, and failed 12 of 24 on a busier machine |
| When the disk is full, refuse all allocation, not just growth | 0 of 24 failed with a gradual fill, and 13 of 24 with one `fallocate` |
| Also preallocate after the image's last data, and at the start of the next block group | 0 of 24 failed |

ext4's defaults scatter a small layer: 1,500 edits that left 5 MB of files touched 38 separate ranges of the image, one per CPU. With
`mb_optimize_scan=0` and `mb_group_prealloc=0` they touched 6, four of them fixed metadata.

Wrong guess: that allocation would then stay in one block group until it is full. Every failed write in the kernel's log was in the first 3 MB
of the next group.

The reserve grows with what a volume has written, from 256 KiB per region, so 5,000 forks that write little do not take 16 MiB of journal each.

## What remains

A burst larger than the reserve and the ballast, at the moment when another program takes the last gigabyte, still fails. By default ext4
would drop that data and go on, a later sync would succeed, and a checkpoint could publish zeros. Volumes are mounted with
`data_err=abort` instead: the volume stops, every sync fails, and after a remount it is as after a power loss
(`TestFailedWritebackStopsAtLastCommit`).

Considered and not built: a fully allocated volume that grows online refuses a fast writer while the host has space; an allocated
outer image around all volumes doubles the loop devices in every fsync, and cannot shrink.
