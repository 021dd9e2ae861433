# A repeated checkpoint saved a later mount of its workspace, and was acknowledged without the job's files

Found by a model tester. `checkpoint job` gave `outcome_unknown` in a control outage. Another job then took `job` with
`mount --force` on the same host. The repetition returned `job@0`, which lacked the first job's files.

## Cause

The request log had the first try's mount id, but only `unmount` and `discard` read it. `checkpoint`, `restore`, `advance`
and `rescue` resolved the name again, and preferred the mount that held the lease.

## Fix

`findMount` selects the recorded mount, so the repetition is `fenced`, or `not_found` after a discard.

Reading the record was the first plan, and was too little. The record was written only when the upload began, and erased
after `unavailable`. The ordinary outage, in which the call waits for a session and is told to retry, left none.
So `RecordTarget` writes it as soon as the mount is selected, and `Forget` keeps the target in the record that frees the id.
Another call may still take that id; the same call inherits the target. `unmount --checkpoint` had the same gap, and would
have saved and unmounted the other job's mount.

Writing the record inside `SetTarget` was tried first. It gave every discard a second record for nothing.

## Cost

No flush is added: `RecordIntent` flushes the record that is already there. A checkpoint with no changes, and a failed call,
write one or two more records. The format is unchanged, and an older release ignores the new fields of a forgotten record.
A program that reuses the id of a failed call, with equal arguments, for a later mount now gets `not_found`.
A power loss can still drop the target of a try that had sent nothing.

Tests: `TestRepeatedCallNeverActsOnALaterMountOfItsWorkspace`, which fails on 8467e9d, and
`TestTargetAndResolutionOutlastAFailedTry`. The tester's reproduction passes.
