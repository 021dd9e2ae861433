# `run` ends a daemon that a process substitution of its shell starts while the command runs.

The model that [spared process substitutions](run-kills-log-pipe.md) listed this. `run` is a subreaper, so it adopts that daemon, and an orphan in a new process group shows nothing of its ancestors.

**Open.** A separate subreaper for the command would be exact. It was not built, because it changes how every signal and the terminal reach the command.

`TestRunSparesADaemonOfAnInheritedProcess` shows it, and is marked as expected to fail.
