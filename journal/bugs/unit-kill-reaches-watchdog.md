# `systemctl kill` and `systemctl freeze` reached the watchdog together with the daemon, so nothing stopped writes at the grace deadline.

The model developer who [added the watchdog](stopped-daemon-writes-past-grace.md) recorded it.

**Cause.** Both act on the unit's cgroup, whatever its `KillMode`. A session of its own does not take a process out of that.

**Fix.** Under a service of `Type=notify`, the watchdog asks systemd for a transient scope that contains itself. It uses systemd's private socket, so it needs no D-Bus daemon,
and names itself as pid 0, so a PID namespace cannot make it move another process. A shutdown sends that scope `SIGTERM`. If the daemon is dead by then, the watchdog seals the mounts and exits.

`systemd-run --scope` lost by reasoning: no watchdog would run while it waits for systemd. `KillMode=process` stays, although systemd's manual advises against it. With `mixed`,
a restart would wait twice the stop timeout for a killed worker that only the next supervisor can release.

**Cost.** Two more libraries, and 0.5 MB of the binary.

Tests: `TestJobOutlastsAKillOfTheHostUnit` runs the shipped unit under systemd 252 in a guest; `TestShutdownAfterACrashSealsTheMounts`.
