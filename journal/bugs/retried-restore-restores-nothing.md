# The retry of `restore job job` succeeded and restored nothing

Found by a model tester. A restore to the workspace's own head failed in a store outage. The retry exited with 0, and the
mount still had the broken file.

## Cause

A restore resolves its ref, and then saves the unsaved changes as a new head. That save outlasts a failure, so the retry
resolved `job` to the state that the caller wanted to leave.

## Fix

`resolveRefOnce` records the resolved checkpoint under the request id before the save. A repetition resolves
`NAME@SEQUENCE`, and checks the workspace id and the root, since the name may have been deleted and used again.
`advance` does the same, so its repetition cannot move to a newer commit.

Looking past a head whose message begins with "before restore" was rejected: jobs choose their messages.

The command line retries with a new request id, which that did not cover. So a restore to the workspace's bare name also
writes its target to the mount's record before the save. The next one uses that target while the head is still such a save:
the record proves that the restore was tried, and the head's message that nothing has been published since. A checkpoint
call that publishes nothing clears the record, and an unmount removes it.

## Cost

The request log's one flush of a restore now comes before the save instead of after it. A restore to the bare name
flushes the record once more.

Test: `TestRepeatedRestoreKeepsTheTargetOfItsFirstTry`, which fails on 8467e9d. It needs no outage, because an open file
fails the restore after the same save. The tester's reproduction passes.
