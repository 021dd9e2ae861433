# `run` kills the shell's process substitution, so the log is lost or a passing job exits with 141

## How it showed

A model tester found it. `tine run main -- seq 1000 > >(gzip >log.gz)` left an empty log. With `2> >(tee ...)`, `run`
died of SIGPIPE before it wrote its result file.

## Cause

bash forks the substitution before it executes `tine`, and `run` ended every child of its own.

## Fix

A `run` that starts with children [does its work in a new process](run-kills-inherited-daemon.md). It also catches
SIGPIPE, and keeps catching the forwarded signals until the result is written.

## Alternatives and wrong guesses

The first fix listed the inherited descendants and their groups, and missed their later daemons. A second process had
been rejected on paper, because a signal to the whole group would be forwarded twice. Ignoring SIGPIPE would pass that on to the command.

## The same mistake elsewhere

A closed stderr ended `run` in the same way, with no substitution.

## Cost

One more process, only if `run` starts with children.

## Tests

`TestRunEndsOnlyTheDescendantsOfItsCommand` and `TestRunSurvivesAClosedStderr` in `test/recipes`. The tester's
reproduction passes now.
