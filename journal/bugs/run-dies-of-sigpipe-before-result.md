# `run` exits with 141 and writes no result if the reader of its stderr has exited

## How it showed

A model tester found it. `tine run ... 2>&1 | head -1` failed although the command had passed.

## Cause

Go ends a program whose write to stderr gets SIGPIPE.

## Fix

`run` catches that signal; see [run-kills-log-pipe](run-kills-log-pipe.md).

## The same mistake elsewhere

Other commands should end on SIGPIPE, as filters do.

## Cost

None.

## Tests

`TestRunSurvivesAClosedStderr` in `test/recipes`. The tester's reproduction passes now.
