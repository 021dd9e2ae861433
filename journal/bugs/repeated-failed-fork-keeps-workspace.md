# The workspace of a fork whose reply was lost outlived a final error, and its owner process

## How it showed

A model tester dropped the catalog's reply to a fork. A repetition then failed with a final error and left the workspace,
so a corrected fork was `already_exists`. The workspace of such a `run --rm` stayed for good. Release 0.2.0 has both.

## Cause

A replayed fork counted as the mount of an existing workspace, whose failure only releases the lease. And only a
mount's record names an owner process, but without a reply there is no record.

## Fix

The worker remembers the mount id and the owner of each try that got no reply. If the catalog's record of the request id
has such a mount id, the first lease never became a mount. If the workspace also still has its first epoch, there has
been no other. With both proofs:

- a repetition that fails after its own lease deletes the workspace, as a first try does;
- one that fails for good before its lease deletes it, on the condition of that epoch;
- so does the reaper once the owner has exited.

Without them, a repetition that fails after its lease is `outcome_unknown` unless its cause is final, and says that the workspace stays.

## Wrong guesses

"Delete a replayed fork that has no checkpoint" would delete the workspace of an acknowledged fork that was unmounted
unchanged, whose id is then repeated. Neither the epoch nor the request log tells that from a lost reply, since the first
try may have been on another host.

## After a restart

The mount ids are in memory, so at first a repetition that failed after a restart of the worker left the workspace. Writing each id to the disk
would not have been enough: an old disk would then call a mount unfinished that had been acknowledged and unmounted.

The catalog now has the first proof itself. A mount is [provisional](reboot-leaks-pins.md) until its host has recorded it, and no caller gets it before.
If a reconciliation releases it in that state, the workspace's row names it, and the lookup of the request id says so.
[A fork with an owner process](crashed-fork-keeps-owned-workspace.md) also has a record on the disk.

## Cost

A repeated fork that has no mount, or that fails, makes one more lookup.

## Tests

`TestFailedRepetitionDeletesTheWorkspaceOfALostReply`, `TestFailedRepetitionAfterARestartDeletesTheWorkspaceOfALostReply`,
`TestOwnerExitDeletesTheWorkspaceOfALostReply` and
`TestFailedRepetitionKeepsAWorkspaceThatHasHadAMount` in `internal/host/mount`.
