# A checkpoint succeeds without what a job wrote to its own mount over the workspace

**Found** by a model reviewer, as the stated limit of [the check beneath a mount](private-unmount-hides-writes.md). **Open.**

**How it shows.** A job runs `unshare --mount`, mounts a tmpfs on the workspace's path, and writes there. The next checkpoint succeeds, and lacks the file.
With the same mount in the daemon's namespace the checkpoint fails, and `tine run` kills a job whose path stops leading to its fork.

**Why no check can be complete.** The write reaches neither the overlay nor the directory beneath it. Once the job's namespace has ended, the tmpfs is gone too.
The host is then in the same state as if the job had not run, and in that state the checkpoint must succeed.

| Option | Why not |
|---|---|
| Read the mount table of every process at each checkpoint | It misses a namespace that has ended, and each checkpoint pays for all namespaces of the host |
| Read only the caller's table | It also misses every checkpoint by an orchestrator, an autosave or a drain |
| Forbid the mount | The kernel has no such flag for a mount point. Containers and `tine run` itself cover a workspace's path on purpose |

**Attempt: notice the mount as it happens.** An event would outlast the job's namespace, so the daemon could fail the next checkpoint. A script watched an overlay's root, upper directory and parent with every inotify event,
polled its own mount table, and compared the root's change time. The job's mount and write caused no event and no change, whether the overlay was private, shared or unbindable, and none of the three kept the job from mounting.
A write to the overlay itself was reported. The product was not changed.

**Test.** `TestCheckpointFailsAfterAWriteToAPrivateMountOverThePath` is expected to fail.
