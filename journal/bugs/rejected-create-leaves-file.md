# During the read-only switch a creation failed, but left an empty file that the next checkpoint saved.

A model tester's checker found two rescues that matched no state of their jobs.

**Cause.** The kernel asks fanotify only after it has created the file, and the gate rejected opens before the directories were flagged.

**Fix.** Until then the gate admits an open with `O_CREAT` of an empty file, and the open files are flagged once more afterwards. Flagging the directories first would not do:
a creation that just precedes its directory's flag still meets the gate, or the flag of its own file. For that reason the switch also waits 0.1 s if a directory has just changed.
A thread that is stalled for longer inside its open can still leave a file.

**The same mistake** is in a layer that is over its limit, where the directories cannot be flagged. There the gate now removes the file of a rejected open with `O_EXCL`, such as a lock file.

**Open.** Without `O_EXCL` the file stays, as it does after `echo > file` on a full ext4. The event does not say whether the open has created it. An attempt removed every empty file that was born
within the last second and never modified. The new file was then gone, but so was one that a successful `mknod` had made before the rejected open: both have the same `statx`, and `mknod` does not reach the gate.
That trades a stray empty file for a lost one, so it was undone.

**Cost.** Up to 0.15 s more for the switch of a busy mount.

Tests: `TestCreationDuringTheSwitchSucceedsOrLeavesNothing`, `TestRejectedExclusiveCreationLeavesNothing`. The tester's reproduction passes.
`TestRejectedCreationLeavesNothing` is expected to fail, and `TestRejectedOpenKeepsAnEmptyFileThatItDidNotCreate` is the one that the attempt failed.
