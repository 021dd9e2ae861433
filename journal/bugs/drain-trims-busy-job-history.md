# Repeated drains save a busy mount, and `--keep-last` then drops the checkpoints that its job made

## How it showed

A model tester found it. An operator repeated `host drain --unmount`, as the runbook says. A running job with
`--keep-last 3` was left with three drain checkpoints, and could not restore its own.

## Cause

Drain saved every writable mount before it learned whether the mount could go.

## Fix

If the workspace has `keep_last`, as the catalog says at that moment, and the mount has no autosave, drain first tries
the unmount's checks: the runner and the detach. It saves only if all pass.

## Alternatives and wrong guesses

Saving no busy mount at all would lose work when a machine drains as it shuts down, so mounts whose history cannot be
trimmed are still saved. A publication that skips the trim would only move the loss to the job's next checkpoint, which
counts the drain's.

## The same mistake elsewhere

An idle mount with excluded files also stays. Leaving it unsaved too [was a mistake](drain-skips-idle-keep-last-mount.md).

## Cost

One catalog read for each drained mount. A busy mount with `--keep-last` and no autosave is no longer saved at a
shutdown.

## Tests

`TestDrainTrimsNoCheckpointOfAMountInUse` in `test/e2e`. The tester's reproduction passes now.
