# A new worker takes a job's bind mount for its own, and `unmount` removes that

## How it showed

A model tester found it. After a rejected unmount and `host upgrade`, `unmount` succeeded, detached the job's bind mount
and left the real one.

## Cause

A worker adopted the oldest mount of the overlay. An aborted unmount attaches a clone, which is newer than the bind
mount.

## Fix

Recovery calls `Layer.SelectMount` with the record's path. It adopts the mount at that path, or, if the path is gone
with a renamed parent, one with the same last name. If only others exist, it leaves them alone and attaches a clone at
the path.

## Alternatives and wrong guesses

Mount ids are reused before Linux 6.8, and each reattachment would need a write of the record, so no id is stored.

## The same mistake elsewhere

The replacement of a dead overlay, an unrecovered mount and an interrupted discard detached the adopted mount too, and
now select first. The supervisor's sealer acts only on the superblock.

## Cost

One `readlink` for each recovered mount.

## Tests

`TestNewWorkerAdoptsNoBindMount` in `test/e2e`. The tester's reproduction passes now.
