# After Ctrl-Z, the command survived SIGKILL of `run` and got no SIGTERM

A model tester found it, as a regression of [the helper that stays](child-survives-killed-run.md). It was never released.

**How it showed.** `tine run --rm --no-namespace -- CMD | cat` on a terminal, Ctrl-Z, and SIGKILL of `run`. The daemon deleted the workspace, and a command that ignores SIGTSTP went on writing.
SIGTERM and SIGCONT of `run` ended nothing. Under `stty tostop`, a missing command made `run` hang, in the release too.

**Cause.** The helper had become the only process that signals the command, and it stops with the terminal's foreground group. In a group of its own, it got SIGTTOU for its error message.

**Fix.** The helper ignores the terminal's stop signals once it has started the command, or failed to. It cannot do so earlier, since the command would inherit that.
SIGSTOP of the group cannot be ignored, so the helper also gets SIGCONT with each forwarded signal, and as its parent-death signal.

**Cost.** One more system call for each forwarded signal.

**Tests.** `TestSignalToRunEndsASuspendedCommand` and `TestMissingCommandIsReportedOnATerminalThatStopsBackgroundOutput`.
One case of the first passed without the fix: bash breaks out of its loops when a job that SIGTSTP has stopped changes, so the wait ended at once. With the waits in subshells, all four fail without it.
