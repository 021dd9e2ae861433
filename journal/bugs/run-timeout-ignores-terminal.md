# `tine run -- timeout N COMMAND` ignored Ctrl-C

A model tester found it at an interactive shell. 0.2.0 has the bug too.

**Cause.** `run` leaves SIGINT and SIGQUIT to the terminal if the command starts in the foreground group. `timeout` then moves to a group of its own.

**Fix.** `run` reads the command's group when the signal arrives.

The tester also saw that a prompt under `timeout` stays stopped, so that reproduction still fails. It does the same without Tine in any script or under any wrapper, because `timeout` leaves the foreground and ignores SIGTTIN; it has `--foreground` for that.
Continuing every stopped process of the group would also undo a job's own SIGSTOP.

**Test.** `TestKeyboardInterruptsACommandThatLeavesTheForegroundGroup`.
