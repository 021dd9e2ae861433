# A directory that was replaced within a few milliseconds was saved with its deleted files.

A model tester found this. After a worker's restart a job deleted `out`, built `tmp/out`, renamed that to `out` and removed `tmp`. Forks had the old entries beside the new one, and no later checkpoint corrected that.

## Cause

Events are read every 2 ms. By then `tmp` was gone, so the creation of `tmp/out` could not be assigned to a layer and was dropped. The new directory had the old one's inode number,
so the scan kept the old children and listed nothing.

## Fix

There are two, and either is enough for this case.

- A directory is [identified by its generation too](checkpoint-drops-files-after-restore.md), so the new one is unknown and gets listed.
- A directory whose events cannot be routed is reported to every layer of the volume. The layer whose index has it discards its hints and scans everything.

Discarding the hints of all layers was rejected: after a restart, each `rm -r` by any job would cost every mount of the host a full scan, and git its tokens.
A directory that no index has was created since the last scan, and will be listed in any case.

The cost is one full scan of the layer in which such a directory was deleted.

`TestDirectoryWithReusedInodeNumberLosesItsOldEntries` shows it. The tester's reproduction passes.
