# A drain did not save a mount that waited to return after a restart, and exited with 0

## How it showed

A model tester restarted the daemon while a process was inside a mount. `host drain --unmount` reported one remaining
mount, exactly as for a busy one that it had saved. `checkpoint` saved it at once.

## Cause

The drain saved only mounts whose displayed state was `writable`. A mount that is not attached, or whose grace window has
ended, is `read_only` although it has its lease. The drain also only logged a failed save.

## Fix

The drain saves each mount whose lease is not known to be lost. If a save fails, the call goes on with the other mounts,
and then gives `unsaved_changes` with the names and causes. The documented exceptions are no failure: a fenced mount, one
with an owner process, and a busy one with `--keep-last`.

The first version of the fix then also unmounted that mount, since an unmount sees no user of an overlay that is not
attached. The drain now leaves it while the earlier overlay is alive.

## Cost

In an outage of the store or of the control service, a drain now exits with 6 instead of 0.

## Tests

`TestDrainSavesAMountThatWaitsToReturnAfterARestart` in `test/e2e`, and `TestDrainReportsAFailedSave` in
`internal/host/mount`.
