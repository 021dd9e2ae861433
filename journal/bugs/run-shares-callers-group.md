# Under a terminal, one job's `kill 0` ended its sibling jobs and their script, and `run` dropped a SIGINT from its caller

**Found** by a model tester. Both were caused by [the first fix for prompts](run-hangs-on-terminal-prompt.md), and 0.2.0 had neither.

**Cause.** That fix left the command in the group of `run` whenever that was the terminal's foreground group. In a script, every `&` job is in that group.
With no group of its own, the command got no forwarded SIGINT or SIGQUIT, and its children survived a SIGKILL of `run`.

**Fix.** As in 0.2.0, the command shares the group only if stdin is the terminal. Otherwise it gets the terminal when it stops with SIGTTIN or SIGTTOU, and `run` takes it back at its exit.
If another job has the terminal then, the command waits for it. Ctrl-Z at the prompt is passed to the caller's group, so the shell gets control.

The earlier entry had rejected this as "a shell's whole job control". It took 70 lines.

**Cost.** From its first prompt to its exit, the keyboard's Ctrl-C reaches only the command, and another reader of the terminal in the same pipeline is stopped until `fg`. 0.2.0 hung in that case.

**Tests.** `TestBackgroundJobInATerminalHasItsOwnProcessGroup` and `TestSignalsReachAJobInATerminalWithStdinRedirected` fail without the fix.
`TestTerminalReturnsToTheCallerAfterAPrompt` and `TestSuspendedPromptReturnsToTheShell` cover the handover. Both of the tester's reproductions pass.
