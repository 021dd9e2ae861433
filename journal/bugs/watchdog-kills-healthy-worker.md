# The watchdog of a stopped supervisor first killed a healthy worker, and then spared a deadlocked one.

A model tester found it in the unreleased [watchdog](stopped-daemon-writes-past-grace.md).

**Cause.** The watchdog took a silent supervisor for a stopped daemon. No process was left to start another worker.

**First fix.** It leaves the switch to a worker that has neither exited nor a stopped thread, and looks again every 0.1 s. It reads every thread, because one in an uninterruptible call does not stop.

That left a worker that deadlocks while its supervisor is stopped, and without the BPF deadline writes then succeeded past the grace window. The threads' states cannot tell the two cases apart,
and only the supervisor gets the heartbeats.

**Second fix.** The worker records, in `enforced` in the runtime directory, the time at which its mounts will be overdue if it does nothing more. The watchdog kills a running worker only after that time.
While no mount is writable the time is half a window ahead, because a renewal may open the window just before a deadlock.

| Option | Why it lost, by reasoning |
|---|---|
| A second heartbeat, to the watchdog | A healthy worker on a loaded host misses 0.2 s of heartbeats, and here no process can replace it |
| Record the last deadline that was enforced | The watchdog would also need the worker's estimate, to know when that is late |
| One external enforcer, in the watchdog | Only the supervisor keeps the layers' image open, and opening it waits for every running sync. The watchdog must not hold it while the daemon runs. One kill would also end the enforcement for a second |

Tests: `TestWatchdogKeepsTheRunningWorkerOfAStoppedSupervisor` and `TestWatchdogReplacesTheDeadlockedWorkerOfAStoppedSupervisor`.
