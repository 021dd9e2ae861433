# Removing one name of a hard link reverted a synced edit under the others

Found by a model tester, in 5 of 5 runs. A job opened a hard link of the base while its layer was full, and got `ENOSPC`. After a reboot or a read-only switch the file had
`st_nlink` 1. The job appended to it and removed that name, and the other name had the base's content again, in the mount and in the next checkpoint.

Overlayfs links a copy into `work/index`, and only then sets `trusted.overlay.nlink`. An inode of 256 bytes has 88 for attributes. The origin of a FUSE file takes 68 and the count 36,
so the count needs a block. Without it the entry stays, the next load of the inode counts one name, and the first removal deletes the entry.

## Fix

- New images have inodes of 512 bytes, so that step allocates nothing.
- Older images and operators' devices keep theirs. There the daemon sets the missing attribute to `L+0`, the lower file's count: before each mount, and every 250 ms if the index has changed.
  That is always right, because overlayfs stores a count before it changes any name, and `XATTR_CREATE` makes it safe beside a running copy-up.

| Rejected | Why |
|---|---|
| Delete the entry | An open with `O_TRUNC` has emptied the copy, and a checkpoint may have saved that |
| Repair only before a mount | Any eviction of the inode exposes the missing count |
| The mount option `debug_want_extra_isize=16` | It gives exactly the 104 bytes, but only for short counts, and drops the creation time |
| Repair on fanotify's event | Linux 6.1 and a restarted worker need the search anyway |

With small inodes, [a short window remains](evicted-link-loses-count.md). A build that kept 256 bytes passed the tester's script through the repair, and 40 reboots among random operations in a full layer left no wrong count.

## Cost

The inode table doubles, from 0.8% to 1.6% of the free disk, and at most 16 GiB. A volume for `--max-bytes` takes at least 4.25 MiB more. Creating and syncing 30,000 files of 1,000 bytes on a bare image took
2.8 to 3.5 s with 256 bytes and 3.1 to 3.4 s with 512, in five alternating runs on an overloaded machine, with equal CPU time. One test's disk had to grow by the table's 4 MiB.

## Test

`TestHardLinkKeepsItsCountAfterACopyUpInAFullLayer` has a case for a new image and one for each repair, and each fails without its part. The first version of the first case passed on the old code:
`fallocate` had left one block, the count got it, and the `ENOSPC` came harmlessly from the next step. The test now takes the last blocks with small files.
