# Holding a busy job by its inode locks

## Problem

A job that writes without a gap was held by [a freeze of the shared volume](bugs/pause-truncates-dd-output.md). `FIFREEZE` waits for every running write of every mount, and cannot be aborted.
That gave three bugs that release 0.2.0 did not have: [a stalled write](bugs/stalled-write-fails-busy-checkpoints.md) or [a hidden process](bugs/hidden-writer-fails-busy-checkpoints.md) prevented the checkpoint, and [a late stall](bugs/late-stall-holds-freeze.md) held the whole host.

A hold need not be complete, because the two scans are the proof. It only has to stop the job somewhere, without a signal, and to end on request.

## Options

Every system call that changes a file or a directory takes that inode's lock. So the question was how to keep such a lock from user space. Only the chosen row was built; the others were rejected by reading the kernel.

| Way to keep the lock | Verdict |
|---|---|
| A splice from an empty pipe into the file | It needs an open for writing, so the job's watchers would see `IN_CLOSE_WRITE` and its `exec` could get `ETXTBSY`. It removes capabilities, and serves no directory |
| A direct read of the upper file into a userfaultfd page | The lock is shared, so direct overwrites pass. The job's waiting write would block the capture's own `SEEK_DATA`. An empty file is not locked |
| `getdents` into a userfaultfd page | Only for directories. It reads the lower directory under the lock, which can wait for the store |
| fanotify's pre-content events | They need Linux 6.14, and miss older descriptors |
| A copy under the lock, or a reflink | It serves one file, not one instant of several. ext4 has no reflink |
| **`FS_IOC_FSSETXATTR` on the overlay's file** | Chosen |

The kernel locks the overlay's inode for that ioctl and reads the present attributes, for which overlayfs opens the upper file. A permission mark on the upper inode keeps the call in that open, with the lock.
Closing the fanotify group admits the open, and the kernel then rejects the requested flags, which no file can have, with `EINVAL`. A prototype showed that this holds buffered and direct writes, `chmod`, `symlink` and `rename`, holds no read, and changes no ctime.

- The lock is the overlay's, and a capture reads the upper directory, so it waits for nothing. An ignore mark on its mount lets its opens pass.
- It needs no process ids, so it holds hidden processes and io_uring too.
- A wait for an inode lock is uninterruptible, and `pv > log` keeps its file's lock for as long as its pipe is empty. A worker with such a thread could not exit. So a helper process makes the calls. The worker kept the group at first, which [was a mistake](bugs/killed-worker-keeps-inode-locks.md).
- The locked paths are those that changed between the capture's scans, at most 256. The pause also holds opens of directories, which stops `rm -r` and `chmod -R`.
- If a future kernel no longer opens the upper file there, the call returns at once, and the capture goes on to a freeze. `TestInodeLocksHoldEveryChangeBySystemCall` would fail.

## What still needs the freeze

A store through a mapping takes no inode lock. Its page fault can wait for these, by `ext4_page_mkwrite`:

| Wait | Why it is of no use |
|---|---|
| The freeze's page-fault level | `FIFREEZE` reaches it only after all running writes have ended |
| A journal handle | It is the whole volume's, and no call keeps the journal locked while it waits for user space |
| The mapping's invalidate lock | Only truncation and `fallocate` take it exclusively. They change the file, and wait for nothing that a process controls |
| The page's lock, or its writeback | No call keeps either while it waits for user space |

Write-protecting the pages only makes the next store fault. The prototype's store passed the locks. So the freeze stays as the last resort, with its searches for stalled writes and its restart of splices.
It follows one failed pause with locks if a busy file is mapped, and three otherwise, which is for a job such as `xargs chmod` that opens nothing and changes no inode twice. If the freeze is refused, the remaining pauses use locks again.

## Figures

`BenchmarkWriterStall`, a writer of 40 open files with no gap, 15 captures in each of three alternating runs, on 32 cores at a load of 115 to 160. The other column is the same code, made to freeze at its second pause.

| Milliseconds | Freeze | Inode locks |
|---|---|---|
| Capture, p50 | 585, 637, 577 | 140, 139, 194 |
| The job's stall, p50 | 126, 155, 135 | 71, 63, 107 |
| The job's stall, worst | 228, 232, 160 | 119, 153, 229 |
| Other mounts stall | Yes | No |

## Cost

- A job with a busy mapping has one more failed pause, and a search of `/proc`, before its freeze.
- A growing log is read twice in the pause, where a freeze needed one read.
- The pause opens the busy directories through the overlay, and before Linux 6.17 the busy files too. A job's watcher sees that, and it [broke write leases](bugs/checkpoint-kills-lease-holder.md).
- A daemon that is stopped in a pause holds that mount's busy files, as it already held its opens, until it continues or is killed, and at most for 10 s.
