# A restore that a crash interrupted could change the root's mtime, and so missed its target's digest

`TestCrashAtEveryStep` failed once on a loaded machine: one restore call had saved two "before restore" checkpoints, with
different digests and no edit between them.

## Search

The first guess was that a capture after a restart differs from an incremental one. A temporary build compared the mount with its
head after each save, rollback and restore. In seven runs of the test no save differed, but three workspaces had another mtime on
the root after a rollback. The same runs showed restores that a cancellation rolled back, whose repetition saves again.
Together these explain the failure; its own logs could not confirm that.

## Cause and fix

A restore creates and removes its directory in the root, and sets the root's mtime back in a second call. No journal exists at
either moment, so a crash between the calls left the new mtime. A process that resumes a restore now gives the root the mtime of
the checkpoint that the mount should equal. As in any rollback, that also undoes the mtime of a job's own change to the root.

Test: `TestCrashedRestoreLeavesNoMtimeOfItsOwnOnTheRoot`. Both of its cases fail without the fix.

A read-only switch between the two calls left the new mtime too. The mount now remembers both mtimes, and the next try sets the first back unless a job has changed the root since.
Test: `restore.TestReadOnlySwitchLeavesNoMtimeOfTheRestoreOnTheRoot`, whose three cases of a repair fail without it.

## Below the root

A model found the same two calls below the root. A directory that the target lacks is emptied in place if its path exceeds 180 bytes or it holds an excluded file, and is removed after the commit if it is empty.
A crash or a switch just after that removal left a new mtime on its parent, so the restore's checkpoint differed from the target in that mtime.

The journal has the parent's mtime, but setting that blindly would hide a job's later change. So before each removal the clean-up writes an extended attribute on its own directory: the parent's mtime, the time, and a sum of the hashes of the names that will remain.
A resumed clean-up sets the mtime back only if the names are the same, and the present mtime lies between that time and the ctime. A file for this record would have looked like a job's entry in that directory.

It costs two calls for each such directory, and one listing of each parent. If a job has changed that one parent between the interruption and the repair, and left its names as they were, that mtime is undone too, as on the root.

Test: `restore.TestInterruptedCleanUpLeavesNoMtimeOnTheParentOfARemovedDirectory`. Its case without a job failed before the fix, and the others check that a job's mtime stays.
