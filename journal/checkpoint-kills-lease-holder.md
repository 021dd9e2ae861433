# A checkpoint sent `SIGIO` to a busy job that had a write lease on its own file, which killed the job.

A model tester found this in the unreleased [inode locks](inode-lock-pauses.md). A writer with `F_SETLEASE` on 40 files exited with status 157 in 2 of 2 runs.

## Cause

The pause opened the busy files through the overlay, because `FS_IOC_FSSETXATTR` needs a descriptor. Any open breaks a write lease, and `O_NONBLOCK` only avoids the wait. `Layer.findAccess` opened large files in the same way, just for their inode numbers.

## Fix

- `findAccess` uses `O_PATH`.
- From Linux 6.17 the helper calls `file_setattr`, which takes the same lock by a path. No regular file of the overlay is opened.
- Without that call, the pause locks only directories if `/proc/locks` lists a write lease in the overlay. Such a job is then held by the freeze.

`TestPauseAndAccessSearchKeepWriteLease` failed without the fix, and the tester's script passes. `TestOpenForLockingKeepsWriteLease` covers both ways. The second was run only on a new kernel, with the call switched off.

## What remains before Linux 6.17

**Open.** The list is not atomic with the opens. A lease that is taken between them is still broken, and so is one of a process outside the daemon's PID namespace, which `/proc/locks` omits.
While a file is locked, a request for a write lease on it gets `EAGAIN`. `TestWriteLeaseIsGrantedDuringPauseWithoutFileSetattr` shows that, and is expected to fail.

These were rejected by reading, and not built:

- An open with access mode 3, which permits only `ioctl`. It breaks read leases too.
- A copy of the job's own descriptor, by `pidfd_getfd`. It needs a search of `/proc` and ptrace access in each pause, and misses hidden processes too.
- Locking no regular file on those kernels. Every busy job would need the freeze again, with its three bugs.
