# A checkpoint sent `SIGIO` to a busy job that had a write lease on its own file, which killed the job.

A model tester found this in the unreleased [inode locks](../inode-lock-pauses.md). A writer with `F_SETLEASE` on 40 files exited with status 157 in 2 of 2 runs.

## Cause

The pause opened the busy files through the overlay, because `FS_IOC_FSSETXATTR` needs a descriptor. Any open breaks a write lease, and `O_NONBLOCK` only avoids the wait. `Layer.findAccess` opened large files in the same way, just for their inode numbers.

## Fix

- `findAccess` uses `O_PATH`.
- From Linux 6.17 the helper calls `file_setattr`, which takes the same lock by a path. No regular file of the overlay is opened.
- Without that call, the pause locks only directories if `/proc/locks` lists a write lease in the overlay. Such a job is then held by the freeze.

`TestPauseAndAccessSearchKeepWriteLease` failed without the fix, and the tester's script passes. `TestOpenForLockingKeepsWriteLease` covers both ways. The second was run only on a new kernel, with the call switched off.

## The race before Linux 6.17

The list was not atomic with the opens, and that was taken for a rare race. It was not: reading `/proc/locks` makes every request for a lease wait, so the job's request is granted just between the list and the opens.

The kernel counts a new reader first, then asks fanotify, and only then breaks leases. So the helper now starts its opens in a private mount whose mark holds them, and reads the list again in that state, in which no new write lease is granted.
If it finds one, the opens wait until the helper exits. That costs one more fanotify group and one more read of the list for each pause, on those kernels only.

A job that takes and drops a write lease every 0.2 ms met 60 pauses of each built variant, on a new kernel with `file_setattr` switched off:

| Variant | Pauses that broke a lease | Pauses in which a request got `EAGAIN` |
|---|---|---|
| The list, then the opens | 6 | 32 |
| Opens with access mode 3, which count as no reader | 7 | 0 |
| The list while the opens wait (chosen) | 0 | 31 |

`TestNoWriteLeaseIsGrantedBetweenCheckAndOpen` and `TestWaitingOpenKeepsWriteLease` cover it.

## What remains before Linux 6.17

**Open.** While a file is locked, a request for a write lease on it gets `EAGAIN`, as it does beside any other reader. `TestWriteLeaseIsGrantedDuringPauseWithoutFileSetattr` shows that, and is expected to fail.
The lease of a process outside the daemon's PID namespace is still broken, because `/proc/locks` omits it.

The attempt with mode 3 failed as the table shows, and no other open can do better. `check_conflicting_open` looks only at the counts of readers and writers: an open that is counted denies the lease, and one that is not can break it.
Of the two results, `EAGAIN` kills no job.

These were rejected by reading, and not built:

- A copy of the job's own descriptor, by `pidfd_getfd`. It keeps the job's lease and `flock` after the job's `close`, needs a search of `/proc` in each pause, and misses hidden processes too.
- Locking no regular file on those kernels. That would end this bug. But every download and `dd` would need the freeze again, with its three bugs, and those jobs are far more common than write leases.
