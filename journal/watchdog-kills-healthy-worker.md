# With only the supervisor stopped in a control outage, the watchdog killed the running worker, and reads hung.

A model tester found it in the unreleased [watchdog](stopped-daemon-writes-past-grace.md).

**Cause.** The watchdog took a silent supervisor for a stopped daemon. No process was left to start another worker.

**Fix.** It leaves the switch to a worker that has neither exited nor a stopped thread, and looks again every 0.1 s. It reads every thread, because one in an uninterruptible call does not stop.

**Still open.** As in 0.2.0, nothing replaces a worker that deadlocks while its supervisor is stopped. Without the BPF deadline, writes then succeed past the grace window.
`TestWatchdogReplacesTheDeadlockedWorkerOfAStoppedSupervisor` is expected to fail. Killing every such worker was the first version, and caused the hang above.
Only the supervisor gets the heartbeats that tell the two cases apart; a second channel to the watchdog was not built.

Test: `TestWatchdogKeepsTheRunningWorkerOfAStoppedSupervisor`. The tester's reproduction passes.
