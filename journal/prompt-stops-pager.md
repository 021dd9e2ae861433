# In a script, a pager after `tine run` stops the script until `fg` once the command has prompted on `/dev/tty`

This was a recorded cost of [the terminal's handover](run-shares-callers-group.md). It needs a `run` whose stdin is no terminal, as in `tine run ... </dev/null | less`. Nothing is lost, and `fg` continues the job.

**Cause.** The command has a process group of its own, which keeps the terminal from its first prompt to its exit. The pager then reads from the background, and the kernel stops its whole group.

**Fixed for a pipeline that is typed into a shell.** That has a group of its own, with no sibling job to protect. If stdout is a pipe and that group is in the foreground, the command now shares it, as it does when stdin is the terminal.
So there it gets INT and QUIT from the keyboard only, and its children outlive a SIGKILL of `run`. `TestPagerReadsTheTerminalAfterAPrompt` fails without that.

**Open in a script,** whose group has its other jobs too. `TestPagerOfAScriptReadsTheTerminalAfterAPrompt` is expected to fail.

| Option | Result |
|---|---|
| Share the script's group | Built earlier, and [undone](run-shares-callers-group.md): one job's `kill 0` ended the others |
| Catch SIGTTIN in `run`, and take the terminal back | Not built. The same signal stops the script's shell, so the user's shell has seen a stopped job by then |
| Take the terminal back when the prompt ends | No event says when that is |
