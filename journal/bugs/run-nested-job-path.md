# The end of one job detaches the fork of another whose path is an ancestor of its own

## How it showed

A model tester found it. Two jobs ran at `/workspace/repo` and `/workspace`, and the daemon had created both directories
for the first. When that ended, the second job's writes landed on the host's disk, and its `run` exited with 0.

## Cause

The removals of all created parents were stored with the leaf, and ran when the leaf's last holder left.

## Fix

The daemon now remembers each created directory by its own path. A release walks up from its path, and stops at the
first directory that is a mount's path, or has a held job path at or below it. The release of that one continues the
walk. The anchor of [run-job-path-removed](run-job-path-removed.md) makes the kernel reject a removal that races with a
new job, and `run` would notice one.

## The same mistake elsewhere

The opposite nesting had the same fault: the unmount of a workspace removed its mount point under a job whose path was
inside it. The test covers both.

## Cost

A release scans the held paths once for each component of its path.

## Tests

`TestEndOfAJobLeavesThePathOfAJobAroundOrInsideIt` in `test/recipes`. The tester's reproduction passes now.
