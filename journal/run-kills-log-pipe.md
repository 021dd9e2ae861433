# `run` kills the shell's process substitution, so the log is lost or a passing job exits with 141

## How it showed

A model tester found it. `tine run main -- seq 1000 > >(gzip >log.gz)` left an empty log. With `2> >(tee ...)`, `run`
died of SIGPIPE before it wrote its result file.

## Cause

bash forks the substitution before it executes `tine`, and `run` ended every child of its own.

## Fix

Before it starts the command, `run` lists the descendants that it already has, with their process groups. It neither
signals nor awaits those, nor later orphans in those groups. It also catches SIGPIPE, and keeps catching the forwarded
signals until the result is written.

One case remains: if an inherited process later starts a daemon in a new group, or in the terminal's foreground group,
`run` adopts that orphan and takes it for the command's.

## Alternatives and wrong guesses

A second process as the command's subreaper would be exact. It was rejected on paper, because a signal to the whole
group would then be forwarded twice. Ignoring SIGPIPE would pass that on to the command.

## The same mistake elsewhere

A closed stderr ended `run` in the same way, with no substitution.

## Cost

One scan of `/proc`, only if `run` starts with children.

## Tests

`TestRunEndsOnlyTheDescendantsOfItsCommand` and `TestRunSurvivesAClosedStderr` in `test/recipes`. The tester's
reproduction passes now.
