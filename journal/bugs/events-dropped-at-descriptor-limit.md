# A file that was created while the worker had no free descriptor was in no checkpoint.

A model tester found this by reading, and showed it by lowering the worker's `RLIMIT_NOFILE` for 0.2 s. Afterwards `status` was clean, and checkpoints succeeded without the file.

## Cause

To find an event's layer, the worker opens its directory by handle and walks up. It took every error of that walk for a deleted directory, and dropped the event.

## Fix

Any error but `ESTALE` and `ENOENT` now makes the hints of all layers incomplete. The kernel can turn other errors into `ESTALE`, so [that case](deleted-files-reappear-in-checkpoint.md) causes a full scan too.

The same mistake, found by reading:

| Where | Now |
|---|---|
| An event with no file handle was dropped | All hints are incomplete |
| Emptying the table of threads lost a pending change of a link count. Threads outside the daemon's PID namespace share one entry, and could overwrite it | Every layer gets the inode |
| A scan took `EACCES` for a whiteout that had replaced the file, so a security module's denial deleted the file from the head | The scan fails, unless the name really has another inode |

The cost is one full scan for each layer after such a fault.

`TestFailedLookupOfDirectoryMakesHintsIncomplete` and `TestLinkCountChangeSurvivesEvictionOfItsThread` show it. The tester's reproduction passes.
