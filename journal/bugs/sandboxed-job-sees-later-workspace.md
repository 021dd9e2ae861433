# A job that creates a mount namespace can write into workspaces that are mounted after its start.

## How it showed

A model tester ran `bwrap --dev-bind / /` under `tine run`, with shared mounts. The job's write was in the next checkpoint of a later fork.

## Cause

A copy of a slave mount is a slave of the same master. So the nested namespace got the overlay from the host, and not the cover from the job's namespace.

## Fix

`run` makes the job's mounts shared as well as slaves. A nested namespace then receives everything through the job's, with [its covers](new-mount-briefly-visible-to-job.md).

The daemon used to make each copy a slave before it covered it, since that of a starting job is still a peer of the host's. That would now cut the nested namespaces off. It compares peer groups instead,
and leaves a peer to the starting job. A fork from a nested namespace counts as the job's own, because the caller descends from its `run`.

## Alternatives and wrong guesses

A walk of all descendants misses a namespace that is created during the walk.

## Cost

A mount in a nested namespace that has not made itself a slave or private reaches the rest of the job, as it would on a host under systemd. It never leaves the job.

## Tests

`TestLaterWorkspaceIsHiddenFromANamespaceThatAJobCreates` in `test/recipes`, as root and as another user. The tester's reproduction passes now.
