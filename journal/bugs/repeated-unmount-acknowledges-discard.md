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
A failed commit or flush now cancels the record, and may use the full disk's reserve for that. A starting worker cancels
each record whose mount is still mounted.

The first version looked only at the log's last segment, and so missed a record whose segment was sealed between its
flush and the crash. Each segment now lists its unfinished removals, and its index file marks them with one bit. The
index's checksum has a new seed, so an index of an earlier build is rebuilt, and an earlier build rebuilds this one.

For a checkpoint, a restore, an advance or a rescue, the publication is the whole effect, so it is a valid proof.

## Alternatives

A second record after the commit would turn a crash between the two into a `not_found` for an unmount that succeeded.
Scanning every segment at each start would read a whole day's requests.

## Cost

One listing of the mount records at each start, and one scan of the request log at the first.

## Tests

`TestRepeatedUnmountIsNotFoundAfterAnotherCallRemovedItsMount` in `internal/host/mount`, and
`TestUnmountThatCrashedBeforeItsCommitIsNotFoundAfterADiscard` in `test/e2e`.

`TestInterruptedRemovalInASealedSegmentIsCanceled`, `TestIndexWithoutRemovalFlagsIsRebuilt` and
`TestFullDiskLeavesRoomForRemovals` in `internal/requestlog`.
