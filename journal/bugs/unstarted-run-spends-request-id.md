# A `run --request-id` whose command could not start uses up its id, and the repetition says that the command has started.

## How it showed

A model tester suspected it from reading. The test below showed it, with a file at the job path.

## Cause

The id is [claimed](repeated-run-executes-twice.md) before the job's namespace is made.

## Fix

Before the claim, `run` starts its helper once without the command. If that fails, it unmounts the fork and keeps the workspace, also with `--rm`, for the repetition.
A failure or a signal between the two starts still spends the id, which errs towards running at most once.

## Alternatives and wrong guesses

Claiming while the real helper waits would close that interval too. But every failure before the claim must then avoid saving or discarding the mount, which may be that of the first run.

## Cost

One more process for each `run` with `--request-id`.

## Tests

`TestRunThatCannotStartLeavesItsRequestIDUnused` in `test/recipes`.
