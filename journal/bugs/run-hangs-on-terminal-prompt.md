# A prompt on `/dev/tty` hangs `run`, past Ctrl-C and SIGTERM

## How it showed

A model tester found it. In a terminal with stdin redirected, a command that read `/dev/tty` never got its answer, and
only SIGKILL ended `run`.

## Cause

`run` asked stdin whether it was in the foreground. So the command got a background group and was stopped by SIGTTIN,
and forwarded signals stayed pending.

## Fix

`run` [hands the terminal to the command's group](run-shares-callers-group.md) on demand, and sends SIGCONT after HUP,
INT, QUIT and TERM.

## Alternatives and wrong guesses

The first fix left the command in the terminal's foreground group whatever stdin was, because a handover seemed to need
a shell's whole job control. That let one job's signals end another, and was undone.

## Tests

`TestCommandPromptsOnTheTerminalWithStdinRedirected` and `TestSignalEndsAStoppedCommand` in `test/recipes`. The tester's
reproduction passes now.
