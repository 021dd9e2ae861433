# A repeated `unmount --checkpoint` reported success for a mount that had been discarded

## How it showed

A model tester found it. The first try saved, and was then `busy` or lost its reply. The job wrote more, and the mount
went by a discard, a drain or its owner's exit. The repetition returned the first save as the mount's last checkpoint,
even of a deleted workspace. Release 0.2.0 has the case of the lost reply.

## Cause

If the mount was gone, `Unmount` took a checkpoint under its request id as the proof of the unmount. But that is only
the first save, which precedes every check that can reject the call.

## Fix

Only the request log's record of the removal is a proof. Without one the repetition is `not_found`. The catalog is asked
only for a request of release 0.1.0, which recorded the removal without its result.

## The same mistake elsewhere

That record precedes the commit, so it also outlived an unmount whose commit failed, or whose worker died in between.
A failed commit now cancels the record. A starting worker cancels each record whose mount is still mounted. It looks
only at the log's last segment, so it misses a record that was sealed in the instant between its flush and the crash.

For a checkpoint, a restore, an advance or a rescue, the publication is the whole effect, so it is a valid proof.

## Alternatives

A second record after the commit would turn a crash between the two into a `not_found` for an unmount that succeeded.

## Cost

One listing of the mount records at each start.

## Tests

`TestRepeatedUnmountIsNotFoundAfterAnotherCallRemovedItsMount` in `internal/host/mount`, and
`TestUnmountThatCrashedBeforeItsCommitIsNotFoundAfterADiscard` in `test/e2e`.

`TestInterruptedRemovalInASealedSegmentIsCanceled` in `internal/requestlog` shows what remains, and is expected to fail.
