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

## Still open

A model found the same two calls below the root. A directory that the target lacks is emptied in place if its path exceeds 180 bytes or it holds an excluded file, and is removed after the commit if it is empty.
A crash or a switch just after that removal leaves a new mtime on its parent, so the restore's checkpoint differs from the target in that mtime.
`restore.TestInterruptedCleanUpLeavesNoMtimeOnTheParentOfARemovedDirectory` is expected to fail.

No fix was built. The journal has the parent's mtime, but a resumed clean-up cannot tell its own change from a job's later one, and would hide the latter.
