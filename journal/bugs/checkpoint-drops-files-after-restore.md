# After a copy, a rename and a restore, a checkpoint omitted files that nobody had deleted.

A model tester found this with random agent sessions, and reduced it. `v2` was a renamed `v1`, and a restore brought `v1` back as a graft. So two upper directories showed one directory of the base.
The job deleted `v2/src` and edited a file in `v1/src`. The next checkpoint lacked two other files of `v1/src`, and `status` was clean.

## Cause

ext4 gave the copy-up of `v1/src` the inode number of the deleted `v2/src`. The differ took that for a move, and each upper entry of the old directory for a deletion.
[change-tracking.md](../change-tracking.md) claims that a reused number cannot give a wrong answer, because two directories over one lower directory differ only by their upper entries.
That was the wrong guess: within one directory a vanished upper entry leaves a whiteout, but between two it can uncover the base's entry.

## Fix

`watch.Inode` is now the number and the generation, as in ext4's file handle. Events carried both already, and a scan asks `name_to_handle_at`, which also serves symlinks.
The one type covers the other users of bare numbers: signatures, the index, the history for git, the plan of hard links and the writeback before a sync.
Only the flags of a read-only switch still compare numbers, of files that are open and so cannot be reused.

It costs one system call for each examined name, and two more for each file that is opened.

`TestCheckpointContents/a_copy-up_takes_the_inode_number…` shows it. The tester's reproduction passes.

Against any other fault of the tracker, `unmount` compares the layer with the head without the tracker's memory. `TestLayerIsKeptForAChangeThatTheTrackerHasLost` fails if it makes only a full scan.
