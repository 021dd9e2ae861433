# If the daemon's PID namespace hides `tine run`, a drain can unmount its job's fork, and later workspaces are not hidden from that job.

The model that [kept drains from running jobs](drain-unmounts-running-job.md) listed this. The socket reports the pid 0 for such a caller, so the mount's record names no runner. Only an open file or a working directory in the fork then makes it busy.

**Open.** Nothing was built. A pidfd from the socket needs Linux 6.5, and would have to survive a restart of the daemon. Taking every hidden runner for alive would keep the mount of a killed one for good.

`TestDrainLeavesJobOutsideThePIDNamespaceOfTheDaemon` shows it, and is marked as expected to fail.
