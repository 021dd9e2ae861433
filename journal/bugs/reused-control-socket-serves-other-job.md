# After a restart, a control socket serves an earlier mount that had its path

## How it showed

A model tester found it. A failed job's mount stayed, its socket file was deleted, and the next fork took the path.
After a restart the new job's `checkpoint` was acknowledged for the old workspace.

## Cause

A path counted as taken only while a listener was there, and the first mount to recover created it again.

## Fix

A path belongs to its mount until that is removed, and another fork gets `already_exists`. Among records of an earlier
release that share a path, the newest has it.

## Alternatives and wrong guesses

Letting a new mount take the path over would need a durable change of the other mount's record, whose job may still run.

## The same mistake elsewhere

The removal of the earlier mount deleted the later one's socket, and now leaves a path that is not its own.

## Cost

A scan of the mount table for each mount that has a control socket.

## Tests

`TestControlSocketPathBelongsToOneMount` in `test/recipes`. The tester's reproduction passes now.
