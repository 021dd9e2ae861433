# `host drain` failed on a full XFS and on a disk with no free inode, and `host resume` on any full disk

## How it showed

Two model testers found it, one for each kind of disk. The drain gave `no_space`, and saved and unmounted nothing.

## Cause

[The earlier fix](drain-fails-on-full-disk.md) created an empty file when the host's record could not be replaced. It
assumed that this needs no block, which is false for XFS, and that an inode is free. A resume had no fallback.

## Fix

The empty file is created at the daemon's start, as `inactive`. On a full disk it is renamed to `draining` or `resuming`,
which overrides the record until that can be written.

That made the tester's script pass, but its drain had unmounted nothing: a full XFS also rejects a rename for which the
directory must grow, and a rename commits each unmount. Whether it must depends on the number of mounts. So the daemon
also allocates a file, `reserve`. A rename that gives `ENOSPC` truncates it, tries again, and allocates it again.

If the disk has been full ever since the first start of this release, neither file exists. The last resort is then the
sticky bit of a record, because a change of mode needs no block and no inode. On the host's record it negates `draining`,
and on a mount's it stands for the rename that commits the unmount.

## Cost

Two inodes and 2 MiB.

## Tests

`TestDrainAndResumeAreRecordedWithNoFreeInode` and `TestDrainAndUnmountsAreRecordedOnAFullXFS` in `internal/host/record`.

`TestDrainIsRecordedOnADiskThatWasFullAtTheUpgrade` and `TestDrainAndUnmountsAreRecordedOnAnXFSThatWasFullAtTheUpgrade`
cover the last resort.
