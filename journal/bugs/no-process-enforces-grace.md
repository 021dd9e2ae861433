# Writes succeeded past the grace window while neither the daemon nor its watchdog could act, on a host that had silently gone without BPF.

The manual listed it as a limit, and a model developer checked it against the promises. It breaks the one that writes continue only within the grace window.
It needs both processes dead or paused, or a kernel or disk so stalled that their switch is late.

**Cause.** A write to an open file of the layer goes from the overlay to ext4, and passes no process of Tine. So some process must make the switch.

**What was built.** [The watchdog](stopped-daemon-writes-past-grace.md) covers a dead or paused daemon, and [leaves its systemd unit](unit-kill-reaches-watchdog.md) so that one kill does not reach both.
[The BPF deadline](../bpf-deadline.md) needs no process, but needs a kernel with BTF.

**Without BPF no fix can exist.** By reasoning: another watchdog can be killed too, and fanotify allows every access once its listener is dead.
The writes stay local, and are saved only under a valid lease.

**Fix.** The daemon used to log one line and go on when the programs did not load. It now exits with the cause, unless the operator has set `bpf_deadline = false`, beside which the manual states this limit.
A daemon with that setting also removes the programs that a crashed one has left, whose deadlines nothing would extend.

**Tests,** in the guests of `test/kernels`: `TestWritesStopWhileTheDaemonAndItsWatchdogAreDead` and `TestDaemonExitsUnlessItLoadsTheBPFDeadline`. The stalled kernel or disk has no test of its own.
