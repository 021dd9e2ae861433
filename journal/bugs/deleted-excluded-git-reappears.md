# After a worker's restart, a checkpoint published a deleted and excluded `.git` again.

A model tester found this by reading. A fork with `--exclude .git` deleted its repository, saved, and created a new `.git`. After a restart the head got the base's repository back.

## Cause

An excluded `.git` needs a new record, so the checkpoint dropped its exclusion and took the directory from the root's origin. That is the head, except in the first capture of a worker, where it is the base.

## Fix

The directory comes from the head, or from the base in a rescue, as for any excluded path. If that has none, the exclusion stays. No other code removes an exclusion from a capture. It costs nothing.

`TestCheckpointContents/a_deleted_and_excluded_.git…` shows it. The tester's reproduction passes.
