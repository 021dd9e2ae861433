# `run` ended a daemon that a process substitution of its shell started while the command ran.

The model that [spared process substitutions](run-kills-log-pipe.md) listed this. `run` is a subreaper, so it adopted that daemon, and an orphan in a new process group shows nothing of its ancestors.

**Fix.** A `run` that starts with children executes itself again as a child, and only forwards signals and the exit status. The new process has no children, so every orphan that it adopts is the command's.
It leaves the caller's process group while the command runs, since a signal to that group would otherwise be forwarded twice. The list of inherited processes and groups is gone.

| Considered | Why not |
|---|---|
| A subreaper between `run` and every command | The daemon finds a job's namespace among the children of its runner, and each job would pay for another process |
| The command as its own subreaper, which survives `exec` | It would get children that it never started |
| A resource limit as a mark that descendants inherit | `sudo` and PAM reset limits |

**Cost.** One more process start, only for a `run` with inherited children. The mount's `owner_pid` is then that of the child.

**Tests.** `TestRunSparesADaemonOfAnInheritedProcess` fails without the fix, and `TestSignalToTheCallersGroupReachesTheCommandOnce` fails if the child stays in the group.
