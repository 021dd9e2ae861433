# Without the BPF deadline, writes succeed past the grace window while neither the daemon nor its watchdog can act.

The manual listed it as a limit, and a model developer checked it against the promises. It breaks the one that writes continue only within the grace window.
It needs both processes dead or paused, or a kernel or disk so stalled that their switch is late.

**Cause.** A write to an open file of the layer goes from the overlay to ext4, and passes no process of Tine. So some process must make the switch.

**What was built.** [The watchdog](stopped-daemon-writes-past-grace.md) covers a dead or paused daemon, and [leaves its systemd unit](unit-kill-reaches-watchdog.md) so that one kill does not reach both.
[The BPF deadline](bpf-deadline.md) needs no process, but needs a kernel with BTF.

**No further attempt was built.** By reasoning: another watchdog can be killed too, and fanotify allows every access once its listener is dead.
The writes stay local, and are saved only under a valid lease.

**Test.** `TestWritesStopWhileTheDaemonAndItsWatchdogAreDead` is expected to fail. The stalled kernel or disk has no test of its own.
