# A checkpoint's author can put its files over another user's home or `PATH` in `tine run`

## How it showed

A model tester suspected it from reading, and the test below showed it. A checkpoint saved with `--at` a directory of
the runner's `PATH` or `HOME` was shown there.

## Cause

The daemon knows only a fixed list of system directories, and not the job's environment.

## Fix

`run` rejects an inherited path that contains the command's `HOME`, a directory of its `PATH`, or one of `/home`,
`/opt`, `/root`, `/run`, `/tmp`, `/var/lib` and `/var/tmp`, or that is a hidden directory of the home or lies in its
`.config`. It discards the fork and names `--at` as the remedy. A path inside a workspace is accepted, and so is a
project with a virtualenv on `PATH` if the caller works in it. [Library paths](inherited-path-runs-foreign-code.md) came later.

## Alternatives and wrong guesses

Adding everything below `/home`, `/opt` and `/var` to the daemon's list would exclude most real projects. Falling back
to another path silently would give wrong builds.

## The same mistake elsewhere

A container's author chooses its own environment, and gets the path from the API before it binds anything.

## Cost

One resolution of each directory of `PATH`, for a `run` that inherits a path.

## Tests

`TestCheckpointCannotReplaceTheProgramsOrSettingsOfAJob` in `test/recipes`.
