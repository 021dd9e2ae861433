# Without the BPF deadline, writes never stopped while the whole host daemon was dead or paused.

The manual listed it as a limit, and the fault suite's validator exempted such writes. A model tester showed it with a pause and with a kill.

**Cause.** Only the worker and the supervisor could make the read-only switch.

**Fix.** The supervisor starts `grace-watchdog` in a session of its own, and sends it heartbeats through a pipe. Without them, in the last 3/8 of the window, it runs the supervisor's seal.
The validator's exemption is gone.

- It kills a stopped worker first. That worker would resume with layers that it believes writable.
- It holds no image open ahead of the seal, unlike the supervisor, so a crashed host's disk can still be unmounted. Its seal can therefore wait for a running sync.
- A token in the runtime directory tells it that another supervisor has started. Testing the supervisor's lock instead could have made that start fail.
- With the BPF programs it waits for the deadline itself, so such hosts lose none of their window.

At first it stayed in the daemon's systemd unit; it now [moves into a scope](unit-kill-reaches-watchdog.md).

**Cost.** One more process on each host. A pause into the last 3/8 of the window now replaces the worker. An upgrade keeps the old supervisor, so a host gets its watchdog at its next restart.

Test: `TestWatchdogStopsWritesWhileTheDaemonIsPausedOrDead`. The tester's reproduction passes.
