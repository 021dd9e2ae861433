# The local cluster took a killed host that was still exiting for a running one

`TestCrashAmongTheUnlinksOfARestoreLeavesNoFlag` failed once at a load of 340: `DetachMounts` said "host0 still runs" just after `Kill`.

**Cause**, by reading. Since [mounts outlast a crash](reads-fail-after-daemon-restart.md), `Kill` returns while a killed worker is blocked, and such a process was known by its pending SIGKILL.
A process that has taken the signal, and waits while it closes its files, has none pending.

**Fix.** The flag `PF_SIGNALED` counts too. No test holds a process in that state, and the failure was not reproduced.
