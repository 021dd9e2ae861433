# The daemon rejects a caller outside its PID namespace, because it cannot protect that caller's job.

The model that [kept drains from running jobs](drain-unmounts-running-job.md) listed this. The socket reports the pid 0 for such a caller, so the mount's record names no runner.

## First attempt: keep the mount busy

Unless `run` can tell that the daemon is in its own PID namespace, it keeps a descriptor of the daemon's mount until the command has ended. The kernel then rejects the unmount, across restarts of the worker too.
A drain just before the command starts, or just after it ends, can still take the mount, with everything saved; `run` then exits with 125.

`run` does not always hold it, because after a restart of the whole daemon the descriptor keeps the dead overlay, and so delays its successor until the job ends. Taking every hidden runner for alive would keep the mount of a killed one for good.

## Later workspaces stayed visible

The daemon finds a job's mount namespace through the children of `run`, which it cannot see. It takes shared mounts, and a daemon outside the machine's own PID namespace.

One attempt was built: `run` made its job's mounts private whenever it could not tell that the daemon was in its own PID namespace. The test below then passed, but the job lost its own forks.
Its `tine fork` succeeded and showed an empty directory, its write there succeeded and went beneath the mount, and the checkpoint of that fork failed. It could also write into the directory beneath the later workspace.
That turns a stray write, which takes a wrong path, into wrong reads in plain use, so it was dropped.

These were not built:

| Option | Why not |
|---|---|
| Reject such a `run` | A daemon in a container hides every caller outside it, so all of their jobs would fail, and they work in release 0.2.0. The remaining choice, `--no-namespace`, hides nothing at all |
| Pass a descriptor of the namespace | It could work. The API cannot carry one, the daemon would have to keep it across restarts, and it would need another way than a caller's ancestors to recognize the job's own forks |

## Fixed: the deployment is rejected

Each feature had its own fallback for such a caller: the descriptor above, a `run --rm` without an owner process, and a header that listed the inodes of a request's paths. None of them gave the documented behaviour, and the remedy is one option of the container.
So the operator socket now answers `unsupported` and names that option, and all three fallbacks are deleted. The cost is an upgrade step for a daemon in a container.

The daemon does not demand the kernel's initial PID namespace. A container that holds both the daemon and its jobs is correct, and the tests run that way.

`TestCallerOutsideThePIDNamespaceOfTheDaemonIsRejected` in `test/e2e` covers it.
