# Parallel first changes to files of one snapshot directory can give that directory a new mtime, or its old one back.

A model tester ran `chmod` in four processes, and 27 of 40 directories changed.

**Cause.** A race in overlayfs. `ovl_copy_up_one` reads the parent's times under no lock. The copy-up later adds its entry and writes those times back, so a second one can read and then restore the first one's temporary value.

The same write can undo a real change. A model created a file while another process's `chmod` copied up 200 MiB in the same directory. The directory showed the new mtime, and the
old one again once the copy ended. So a rule that depends on that directory's mtime can miss the new name. The kernel's source calls the write of the times a best effort.

It shows without Tine. On a plain overlay over ext4, on Linux 7.3, `chmod` of 16 files in each of 100 directories changed this many directories:

| Mount option | 8 processes | 1 process |
|---|---|---|
| `metacopy=off` | 5 | 0 |
| `metacopy=on` | 3 | 0 |
| `index=on` | 6 | 0 |
| `volatile` | 6 | 0 |

**Open.** Only the kernel can prevent it. Tine serializes its own copy-ups, but a job's would have to be held before they read the parent's times.

| Option | Why not |
|---|---|
| A mount option | See the table |
| Hold the copy-up at its open of the lower file, with fanotify or in the FUSE server | The times have been read by then |
| Hold it at its `getattr` of the lower file, the only earlier request | The kernel's cache answers that. Without the cache every `stat` would wait for the daemon, which cannot tell it from a copy-up |
| [The directory's inode lock](../inode-lock-pauses.md) | A copy-up does not take the overlay's lock of its parent |
| Reset the mtime afterwards | The job sees the new one first. In the upper directory the kernel's write of the times looks like a job's `touch`, so a reset could hide a real change from `make`. Setting a new one would undo a job's `touch -d`, as by `tar` or `cp -a` |

Test, expected to fail: `TestParallelFirstChangesKeepTheirDirectorysMtime`. The tester's reproduction still fails.
