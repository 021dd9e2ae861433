# A few thousand small files in a very deep directory took gigabytes of the daemon's memory.

A model tester found this: 4,000 files below 2,000 names of 255 bytes took 6 GiB in one checkpoint, from a job with `--max-bytes 256MiB`.

## Cause

The capture, the build, the plan of hard links, `status` and git's hook each keep whole paths, and nothing bounded their length.

## Fix

Parent pointers in the capture were rejected, because the other four would remain, and two of them must return whole paths. Every one starts from a scan, so the scan enforces a limit:
the paths of a layer may total 512 bytes for each entry, plus 128 MiB. Each node has the sums for its subtree, so the check costs nothing, and sees a directory that was only moved.
Beyond it a call gives `limit_exceeded` and names the tree. The scan itself now keeps only the start of a path.

Hard links and whiteouts were the same mistake: they take no inode, so a job could create names without bound, and each has a node. A layer may have 4 million names more than `max_layer_inodes`.

`TestManyLongPathsAreRejected` and `TestTooManyHardLinksAreRejected` show it. The tester's reproduction passes.
