# A pager after `tine run` stops its pipeline until `fg` once the command has prompted on `/dev/tty`

This was a recorded cost of [the terminal's handover](run-shares-callers-group.md). It needs a `run` whose stdin is no terminal, as in `tine run ... </dev/null | less`. Nothing is lost, and `fg` continues the job.

**Cause.** The command has a process group of its own, which keeps the terminal from its first prompt to its exit. The pager then reads from the background, and the kernel stops its whole group.

**Open.** `TestPagerOfAScriptReadsTheTerminalAfterAPrompt` is expected to fail.

| Option | Result |
|---|---|
| Share the script's group | Built earlier, and [undone](run-shares-callers-group.md): one job's `kill 0` ended the others |
| Share only the group of a pipeline that is typed into a shell | Built in 841391c, and undone. A model tester showed that a job's `kill 0` then ended `sort` or `tee` and lost the output, that a SIGINT to `run` was dropped, and that children outlived a SIGKILL. That needed neither a prompt nor a pager. `TestJobOfATypedPipelineSignalsOnlyItsOwnProcesses` shows the first |
| Catch SIGTTIN in `run`, and take the terminal back | Not built. The same signal stops the script's shell, so the user's shell has seen a stopped job by then |
| Take the terminal back when the prompt ends | No event says when that is |
