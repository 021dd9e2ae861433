# The workspace of `run --rm` stayed if the worker died during its fork and the fork was not repeated

No data was lost: an unchanged workspace, its name and its hold on its source's packs remained until `tine delete` or its `--ttl`.

## How it showed

A model tester predicted it by reading, beside [the case of a lost reply](repeated-failed-fork-keeps-workspace.md). The test
kills `run` and the worker between the fork's lease and its record. Another tester saw it for a `run` that lived, and gave up
because the daemon stayed down.

## Cause

Only the mount's record and the worker's memory named the owner process. A worker that restarted after a lost reply forgot it too.

## Fix

A fork with an owner chooses its mount id first, and writes it with the owner as a pending deletion that has no workspace yet.
The mount's record replaces that. If the fork gets no further, after a crash, a lost reply or a failed undo, the host goes on
claiming the mount id. The reconciliation says which workspace that holds, and from there on it is a discarded mount: the host
ends the lease, and requests the deletion once the owner has exited. A repetition ends that lease first, and then takes its own.

The catalog deletes only for the mount whose discard ended the workspace's last lease. So the file is as harmless on an old disk as
the mount's own record. A workspace whose head is not the start of the fork is only released, as the fork would have rejected it.

## Wrong guesses

Such a file was first rejected without a trial, because a deletion on the condition of the epoch is unsafe on an old disk: an unmount
keeps the epoch. But the deletion needs no epoch if the host still claims the lease.

The catalog could have deleted the workspace of an owned lease that a reconciliation finds unclaimed. That would also take one that was
unmounted unchanged, if the worker died before its release.

## Cost

A fork with an owner process writes and flushes one more small file before its lease. After a lost reply its lease lasts until
the repetition, or for about a second more.

## Tests

`TestRunWithRmThatDiesWithTheWorkerDuringItsForkLeavesNothing` in `test/e2e`. `TestOwnedForkWithALostReplyNeedsOnlyItsRecord`,
`TestRepeatedOwnedForkTakesTheLeaseOfALostReply` and `TestInterruptedOwnedForkDeletesNoSavedWork` in `internal/host/mount`.
