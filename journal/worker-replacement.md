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

## Who keeps the grace deadline

At first only a ready worker did. Then a worker that failed to start sealed the layers on its way out (bf1215e). A panic, a signal
or a hang at every start skipped that: in each case writes went on for the test's 60 s, at a grace of 4 s.

| Option | Verdict |
|---|---|
| Recover from panics, and seal in a deferred call | Covers neither signals, other goroutines nor hangs |
| Seal first thing in each worker | An ordinary replacement would interrupt writes, and the worker's binary may be the broken part |
| The supervisor starts a second program to seal | The same binary problem |
| The supervisor seals (chosen) | Its code is the release that it started with, so a change of the layer format needs a restart, as one of the inode table does |

It acts once per deadline, when no worker has been ready for 0.2 s and a quarter of the window remains. It kills the starting worker
first, so that the layers have one user. The seal runs in the background under a lock for which the next worker waits *after* it serves
FUSE: a killed thread inside a copy-up holds an inode lock that the seal needs, and only a new worker can release it.

A ready worker that was silent was at first left to the rules above, since killing it after 0.2 s would hit an overloaded host just as it
switches its mounts. That broke the promise: its replacement takes 2 to 30 s, and one whose switch blocks while its heartbeat goes on is never
replaced. In `TestGraceDeadlineHoldsWhileAReadyWorkerHangs` both kinds accepted a write after the deadline.

| Option | Verdict |
|---|---|
| The supervisor always seals, and the worker never | Each outage would kill the worker and lose the last quarter of the window, and only the worker can estimate a large layer's switch |
| Count a silent worker as not ready | Misses the blocked switch |
| The enforcer sends its own message each round | It runs on while one mount's switch is blocked, and a paused supervisor's full socket would block it |
| Each heartbeat says whether a mount is writable past its time (chosen) | It judges the result, so the cause does not matter. No worker, a starting one, a silent one and a blocked switch are one case: no confirmation |

The supervisor waits 1/40 of the window for a confirmation, 3 s by default, so overload alone rarely costs a worker. The worker now begins its switch
0.3 s earlier. With the old lead, by calculation, a switch of 0.1 s would have raced with the kill.

At a grace of 12 s, writes stopped 1.62 s before the deadline for a worker that fell silent with 2 s left, and 0.43 s before it for a blocked switch
(one run each, on a shared machine at a load of 80). The supervisor starts later than the worker would for a very large layer: at a quarter of the window
at the earliest, against a half.

## Upgrades

A package manager replaces the binary at the same path, so falling back by path would start the broken binary again, and any crash would be an unplanned upgrade.
The supervisor keeps the running binary open and executes it through `/proc` when the path has changed.

## Kernels before 6.9

They are refused. Reading requests straight into shared memory would let a new worker replay them without `FUSE_NOTIFY_RESEND`. It was not built: a dying
thread can still be writing a slot, and no older kernel was available to test on.
