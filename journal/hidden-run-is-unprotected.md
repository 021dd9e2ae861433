# If the daemon's PID namespace hides `tine run`, a drain can unmount its job's fork, and later workspaces are not hidden from that job.

The model that [kept drains from running jobs](drain-unmounts-running-job.md) listed this. The socket reports the pid 0 for such a caller, so the mount's record names no runner.

## Drain and unmount: fixed

Unless `run` can tell that the daemon is in its own PID namespace, it keeps a descriptor of the daemon's mount until the command has ended. The kernel then rejects the unmount, across restarts of the worker too.
A drain just before the command starts, or just after it ends, can still take the mount, with everything saved; `run` then exits with 125.

`run` does not always hold it, because after a restart of the whole daemon the descriptor keeps the dead overlay, and so delays its successor until the job ends. Taking every hidden runner for alive would keep the mount of a killed one for good.

`TestDrainLeavesJobOutsideThePIDNamespaceOfTheDaemon` in `test/e2e` covers it.

## Later workspaces: open

The daemon finds a job's mount namespace through the children of `run`, which it cannot see. It takes shared mounts, and a daemon outside the machine's own PID namespace.

Nothing was built. `run` would have to pass a descriptor of the namespace, which the API cannot carry, and the daemon to keep it across restarts. A private namespace would cut the job off from automounts and its own forks,
and leave it the writable directory beneath each later mount.

`TestLaterWorkspaceIsHiddenFromAJobOutsideThePIDNamespaceOfTheDaemon` shows it, and is marked as expected to fail.
