# A mount has one record and one reconciler, and a fork is one commit

## The problem

A model's review counted about 20 places that held a part of one mount's state: the record, a deletion, a tombstone, two markers in the runtime directory, and three tables in memory, among others.
The first try of a call, its repetition, the recovery and the reaper each finished or undid a mount with code of their own. Four open bugs were disagreements among them, or facts that a reboot lost.
The last fix of that kind, [the activation](bugs/reboot-leaks-pins.md), had given every fork a second commit.

## The design

The record exists from before the lease until the catalog confirms the release, and its file name holds its stage. `lifecycle.GetNextStep` maps the stage and the observations to one of twelve steps.
Calls, the recovery and a sweep each second run the same loop. The package comment of `lifecycle` has the invariants.

| Before | Now |
|---|---|
| A provisional row, `Activate` and the marker `provisional-ID` | The stage `Requested` |
| The marker `pending-socket-ID` | The stage `Opening` |
| `ID.delete`, written and flushed before the record's rename | The stages `Discarded` and `Deleting`: one rename, which works on a full disk |
| A table of lost replies in memory, and a deletion for a fork with an owner | The stage `Abandoned`, and a flag in the release |
| Tombstones | The record stays until the release is confirmed; [numbers](bugs/restore-after-reboot-leaks-pins.md) cover a restored catalog |
| The reaper's five passes, the cleanup of unmounted layers and the retries of recovery | One loop with one delay. A layer or record that could not be deleted is now retried, and no longer waits for the next start |

## Why one commit is safe

A record before the lease had been rejected, because a copy of the disk would release a request that its original goes on to finish. The answer is that a restart finishes the request too.
A copy with only the request then behaves like a copy from just after the fork. The price is that a crash between the lease and the second write of the record now leaves a mount, as a crash just after that write always did.

The model `spec/mount.pml` came first, and its first version failed. The original restarts and records a request before it has a session. The copy finds no row, and records that the mount has ended.
The original then takes the session and the lease, and the copy restarts and reports the end, which releases a mount in use. So a process now records a request only once it has had a session: the copy's session then fences it for good.
The mutant `FINISH_ONLY_HELD` shows a second rule that is easy to miss: a request whose lease is lost must be finished too, because the original's first checkpoint is exactly what fences the copy.

## Options

| Option | Result |
|---|---|
| Keep the activation, and add only the stages | Built first, as the fix of three bugs. It keeps both commits, and two ways in which the disk names a mount |
| Put the request into the request log, for one flush of both | Not built. A fork that succeeds writes no response, so every fork of the last day would look like an open request after its record's deletion. The two flushes run side by side instead |
| Skip the flush of the base, and get that from the catalog after a power loss | Not built. A restored catalog may lack the mount, and a job's synced files would then have no base. The flush runs beside the creation of the layer and the overlay |
| Replace the record through a temporary file when the base is known | Not built. It takes two commits of the journal, and a second line takes one |
| Finish a lost reply too, with no stage `Abandoned` | Not built. It is [the mount that an outage left for good](bugs/failed-activation-leaves-mount.md). The process that sent the request knows that no job has the mount |
| Release a request that cannot be finished | Not built. On a copy it would release the original's base, so such a mount is listed as `unrecovered` |
| Rewrite the files of 0.3.0 at the upgrade | Not built. Reading them in place needs no free space, and lets a failed upgrade return |

## What it cost and gained

The commits just before and after the change ran side by side, each with three servers and one host as real processes on one machine, and got their calls in turn over the host's socket.
The snapshot had one file. Each round has 300 forks, 150 unmounts and 150 discards for each build. Other work kept the load average of the 32 cores between 43 and 54, so only the differences mean much.

| Milliseconds, p50 / p90 | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Fork, before | 11.4 / 15.5 | 11.9 / 18.2 | 13.8 / 21.0 |
| Fork, after | 9.6 / 12.7 | 9.9 / 14.6 | 11.9 / 17.5 |
| Unmount, before | 27.6 / 39.9 | 29.8 / 44.0 | 34.6 / 47.0 |
| Unmount, after | 27.2 / 37.6 | 29.4 / 42.3 | 33.7 / 46.0 |
| Discard that deletes the workspace, before | 8.0 / 12.6 | 9.5 / 18.4 | 11.9 / 20.8 |
| The same, after | 8.5 / 15.4 | 11.1 / 20.2 | 14.0 / 25.2 |

In the mean, a fork lost the activation's 2.9 ms and 0.7 ms of the wait for its record, and the flush before its lease grew from 1.0 to 3.2 ms, because it now creates a file.
A real network adds a round trip to what is saved. A fork still has two flushes of the record, of which only the first is wholly on its path. Slots that are allocated ahead, as in the request log, should bring the first back to 1 ms.
The cause of the slower discard is not known. A later commit stopped that call from queueing behind the deletion of its record, and was not measured.

The change was meant to delete more than it added, and did not: outside tests it added 2,086 lines of Go and removed 1,584. New parts are the reader of the earlier files, the numbered ids,
the directory interface for the crash test, the finishing of a request, and the package comment. With the moves of restores, job paths and loss checks into packages, `Mount` went from 157 methods to 124, and `Manager` from 142 to 106.

## The request moved into the request log

The flush before the lease was three: the new file, its directory and the request log. The request is now also a note in the request log, under a key of its own, so the one `fdatasync` of the call's intent covers it, and concurrent forks share that.
A separate key answers the objection in the table: the note is deleted once the record is flushed, so no finished fork looks open. A deletion that a power loss undoes leaves a request that the catalog lacks, which the reconciler abandons.
The model has the note, with the mutants `IGNORE_NOTES` and `DELETE_NOTE_BEFORE_FLUSH`, and the crash test leaks pins if a start ignores the notes.

The record is still flushed once, beside the creation of the layer. The wait for that was 0.06 to 0.2 ms in the mean, on a loaded machine.
Keeping the base in an attribute of the layer would remove that flush from the fork, but the record must be whole before its next stage, so the flush would only move. Record files that are allocated ahead would each need a flush too. Neither was built.

## What the fault suite found in it

| Failure | Cause and fix |
|---|---|
| After a power loss, a request that had its lease could not be read | The newline between the two lines belonged to the second write, and ext4 left zeros in its place. Each write now ends its own line. The in-memory disk had torn files, but no zeros; it has both now |
| An old disk left a mount that the traffic never removed | A recovered request was in no listing until it was finished, so it appeared after the clean-up. It is now listed at once. The logs did not prove this cause; [a later experiment](bugs/recovered-request-outlives-cleanup.md) did for power losses |
| Two mounts reported one epoch | A request that was finished as a fenced mount knew no epoch, and showed that of its head. The catalog now returns the epoch in which a lease was lost |

A run of `TestRandomFaults` with Garage kept the pins of one mount on each of two hosts, and a live superblock of an overlay was suspected. That guess was wrong: [the cause](bugs/recovered-request-outlives-cleanup.md) was the second failure of the table, after a power loss.
It did lead to one change: a step that stays pending for 30 s now logs its reason.

## Tests

`TestCrashAfterEachWriteLosesAndLeaksNothing` and `TestCrashAfterEachWriteLeavesNoForkOfAnExitedOwner` run the real manager, layers and catalog with the records in memory.
They stop the worker after each write of ten operations, in five ways: with all unflushed writes, with none, with torn files, with zeros, and with the old names. The layers and the request log keep every write.
On its first run that found an old leak: a crash after the commit of a removal left the generated mount directory for good.
`TestNoObservationBreaksAnInvariant` checks every input of the step function, and `TestLegacyDeletionsAndTombstonesAreStages` the files of 0.3.0.
A data directory that the released build had left in an outage, with unsaved changes, three tombstones and two pending deletions, was also opened by hand: the changes were saved, both workspaces were deleted at the right time, and no pin stayed.
