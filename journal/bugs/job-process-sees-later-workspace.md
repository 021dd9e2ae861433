# Three kinds of a job's process could write into a workspace that was mounted later

A model tester found all three, with shared mounts. The write was then in that workspace's head.

| Process | Cause | Fix |
|---|---|---|
| A daemon that outlives a `run` that got SIGKILL | The daemon looked for the job's namespace among the children of `run` | It looks for the namespaces that have the job's fork at the job's path, until it has once found none |
| A command that has moved to a slave namespace, and made another | No child of `run` was in the job's own namespace, through which covers reach the others | `run` keeps a descriptor of that namespace, and the daemon finds it among the descriptors of `run` |
| Any, through a bind alias of a directory at, above or below the job's path | The whole job was skipped for such a mount | Only the copy at that mount point is skipped |

Walking all descendants of `run` at each fork was the alternative for the second. Its cost grows with the job's threads, and it misses a namespace that has no process at that moment.

A killed job's surviving process no longer sees the forks that it makes itself, since `run` is not its ancestor. While one lives, each fork reads one mount table for each namespace on the host.

`TestLaterWorkspaceIsHiddenFromEveryProcessOfAJob` in `test/recipes` shows all three. The tester's reproductions pass.

## Regressions of the first fix

Another model tester found three within ten minutes.

| Case | Cause | Fix |
|---|---|---|
| `run` has a bind alias that the host lacks | [Covering by path](fork-burst-exposes-workspaces.md) used the host's mount points | It uses those of the runner's namespace, which are read once for each fork and namespace |
| `run` is in a PID namespace, with the outer `/proc` | It opened its helper's namespace by a pid that means another process there | The helper passes the descriptor |
| A `run` of f4357d8 outlasts an upgrade of the daemon | It holds no descriptor | None. Such a job is as unprotected as one of 0.2.0, and the upgrade steps restart the jobs |

The same test has a case for each of the first two.
