# A prompt on `/dev/tty` hangs `run`, past Ctrl-C and SIGTERM

## How it showed

A model tester found it. In a terminal with stdin redirected, a command that read `/dev/tty` never got its answer, and
only SIGKILL ended `run`.

## Cause

`run` asked stdin whether it was in the foreground. So the command got a background group and was stopped by SIGTTIN,
and forwarded signals stayed pending.

## Fix

`run` reads the foreground group of its controlling terminal from `/proc`, and sends SIGCONT after HUP, INT, QUIT and
TERM.

## Alternatives and wrong guesses

Handing the terminal to the command's group on demand would keep that group, but needs a shell's whole job control, and
would stop the other members of a pipeline.

## Cost

In a terminal's foreground, a command with redirected stdin now shares the group of `run`, with the documented effects
on signals.

## Tests

`TestCommandPromptsOnTheTerminalWithStdinRedirected` and `TestSignalEndsAStoppedCommand` in `test/recipes`. The tester's
reproduction passes now.
