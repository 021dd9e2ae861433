# A checkpoint shortened a job's reads, so `dd` wrote a short file and exited with 0.

A model tester found this: in five of six runs, `dd if=/dev/zero bs=4M count=40` lost 2 to 5 MB.

## Cause

A pause stopped the writing threads with `PTRACE_INTERRUPT`, which looks like a pending signal to a running system call. [The design](../pausing-writers.md) repaired `EINTR`, and wrongly took
a short count for harmless. It also [restarted copy-ups](copy-up-starved-by-pauses.md) and [broke LeakSanitizer](autosave-fails-asan.md).

## Options

| Option | Verdict |
|---|---|
| Resume a shortened call from the tracer | It needs code for each system call, and helps neither of the other two bugs |
| The cgroup freezer | It sets the same flag in the thread |
| Hold only opens | A writer with an open descriptor and no gaps would never be saved |
| fanotify's pre-content events | They need Linux 6.14, and miss older descriptors and stores |
| **`FIFREEZE` of the volume** | Chosen. Writers and page faults wait uninterruptibly where they enter the filesystem |

## Fix

The first pause of a capture holds only the mount's opens, which is enough for compilers and scripts, and stalls no neighbour. The later ones freeze the volume, and so does the first if a large open file is changing.
The two scans are still the proof.

- The kernel keeps a freeze after its process has died. The supervisor could thaw it, but not when both are killed or stopped, and a supervisor of release 0.2.0 does not know how. So a helper process in its own session
  freezes, and thaws when its input closes or after 10 s. The worker thaws if the helper is killed, and the next daemon if all of them are. The supervisor's thaw and the cgroup freezer are gone.
- Captures that wait at the same time share one freeze. Each freeze is followed by at least as much time without one, so many busy mounts cannot stall a host for good.
- The volume is synced first, with the writers running.
- A read-only switch that needs flags ends a freeze. A change of flags holds a lock that scans need, so it runs only between freezes.

A model tester then found two ways in which a freeze did not start: [a splice](freeze-deadlocks-with-splice.md) and [a stalled write](freeze-waits-for-store.md).

[Inode locks](../inode-lock-pauses.md) have since replaced the freeze for writers that use system calls.

## Cost

A freeze stalls the writes and forks of every mount in the shared volume, for three RCU grace periods and the writeback of what was dirtied since the sync. The earlier prototype measured 74 to 81 ms, against 9 ms for one mount with ptrace.
That writeback cannot be interrupted, so on a slow disk it can outlast the 10 s. A freeze also waits for each running write, which before Linux 6.7 includes a whole copy-up.

`TestPauseShortensNoRead` shows the bug; the other tests in `freeze_test.go` cover the deaths. The tester's reproduction passes.
