# A checkpoint or unmount fails with `internal: file already closed` if its mount ends meanwhile.

## How it showed

A model tester saw it once, under restarts. The test below showed it with a discard.

## Cause

The end of a mount's lifetime closes the directory beneath the overlay without the operation lock, while `checkNothingBeneath` may be reading it. A read that failed so also counted as an empty directory.

## Fix

The check returns the lifetime's error in both cases, so the caller gets the same error as at any other step.

## Cost

None.

## Tests

`TestCheckpointReportsADiscardDuringItsCheckOfTheMountPoint` in `test/e2e`.
