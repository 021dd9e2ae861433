# The workspace of `run --rm` stays if the worker dies during its fork and the fork is not repeated

This bug is open. No data is lost: an unchanged workspace, its name and its hold on its source's packs remain until
`tine delete` or its `--ttl`.

## How it showed

A model tester predicted it by reading, beside [the case of a lost reply](repeated-failed-fork-keeps-workspace.md). The test
kills `run` and the worker between the fork's lease and its record. A `run` that lives repeats its fork, and is not affected.

## Cause

Only the mount's record and the worker's memory name the owner process. A worker that restarts after a lost reply forgets
it too, and a repetition that then fails before its lease also leaves the workspace.

## Options

Neither has been built.

- A file with the request id, the mount id and the owner, written before the fork and deleted once the record exists.
  An old copy of the disk would bring that file back for a workspace that has since been saved and unmounted. An unmount
  keeps the epoch, so the deletion's condition would hold, and a history would be lost in place of this leak.
- The catalog marks such a lease, and deletes the workspace when a reconciliation finds the lease unclaimed and the head
  unmoved. That is safe against an old disk, since an unmount of such a mount waits for its release. But the repetition by
  a `run` that lives must then fork again under the same request id.

## Tests

`TestRunWithRmThatDiesWithTheWorkerDuringItsForkLeavesNothing` in `test/e2e` is expected to fail.
