# After a prompt, Ctrl-Z and `bg` left the command of `run` stopped

A model tester found it in [the terminal's handover](run-shares-callers-group.md). The shell showed the job as running.

**Cause.** A stopped command was continued only together with the terminal.

**Fix.** After Ctrl-Z it continues as soon as the caller's group does. If it needs the terminal, it stops again with SIGTTIN.

**Test.** `TestSuspendedCommandContinuesInTheBackground`.
