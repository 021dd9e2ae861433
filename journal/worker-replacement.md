# Replacing a worker under live mounts

## Problem

A dead FUSE server gives ENOTCONN to every job, and a hung one blocks them. The target is a pause under 0.5 s, with no false alarm on a loaded single core.
Prototype figure: a server killed 51 times under load resumed with no error, 6 ms after launch, with `FUSE_NOTIFY_RESEND`.

## A killed worker may not exit

The worker enters its own mount: to mount an overlay, to restore, and to populate caches. A thread that waits there for a request which the worker has read
waits uninterruptibly. The process then cannot be reaped, and its descriptors stay open, so neither `wait`, a pidfd nor the end of a socket reports its death.
This is common: with a kill every quarter second under `diff -r` of Go's source tree, 6 of 14 workers had not exited when their missed heartbeat was noticed.

- The supervisor reads the main thread's state from `/proc` every 50 ms. Looking only after a missed heartbeat gave a pause of 201 ms; this gives 54 ms.
- The new worker starts without waiting, serves FUSE, and only then waits for a lock that the old one holds. The old thread's system call can still take effect until then.
- A dying thread can take a request from the queue after the resend, so the supervisor repeats the resend with backoff, and once more after reaping. Duplicates are harmless.
- If the supervisor dies too, the blocked worker keeps the connection alive and unanswered. `umount2` with `MNT_FORCE` aborts it; the next supervisor does that first.
- `/proc/PID/status` is read instead of `stat`, which takes a lock that a thread holds inside `execve`.

## Hung or only slow

A timeout short enough for the target would kill a healthy worker on an overloaded host, and make the overload worse. So silence is classified by thread state.

| Threads of a silent worker | Meaning | Replaced after |
|---|---|---|
| One is a zombie or has SIGKILL pending | dead | the next check |
| One is stopped, in two checks | SIGSTOP | about 250 ms |
| All sleep, although a heartbeat timer is due | deadlock | 2 s of such checks |
| One is runnable or waits for a disk | overload, or a busy loop | 30 s |

Time is counted in the supervisor's own checks, so a pause of the whole host costs nothing. A deadlock misses the 0.5 s target on purpose: a virtual CPU that
the hypervisor has descheduled looks the same. Its test took 4.4 s, because checks that catch a timer goroutine running do not count.

Pause of an uncached read in ms, median (worst) of 15, with the test worker on a shared VM at load 30 to 60:

| | 32 cores | 1 core |
|---|---|---|
| SIGKILL | 40 (119); 15 (18) at load 14 | 20 (36) |
| SIGKILL, a thread blocked in the mount | 54 (102) | 55 (78) |
| SIGSTOP | 256 (274) | 255 (579) |

## Upgrades

A package manager replaces the binary at the same path, so falling back by path would start the broken binary again, and any crash would be an unplanned upgrade.
The supervisor keeps the running binary open and executes it through `/proc` when the path has changed.

## Kernels before 6.9

They are refused. Reading requests straight into shared memory would let a new worker replay them without `FUSE_NOTIFY_RESEND`. It was not built: a dying
thread can still be writing a slot, and no older kernel was available to test on.
