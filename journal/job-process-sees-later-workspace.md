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
