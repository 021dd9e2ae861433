# Checkpoints that saved nothing filled the staging files

**Found** by a model tester. Three jobs with autosave held a tracked file open for writing, and wrote nothing. No head moved, but two of three servers came to use 29.1 of 29.4 MB, and another job's checkpoint failed in a store outage.

**Cause.** Such a capture changes only `.git/tine-changes`. The host uploaded and staged a pack, compared the result with the head, and then published nothing. Only a publication closes an attempt, so the pack stayed.

**Fix.** The build makes that comparison before its first upload, and reads its new directories from the open pack. The same run now leaves 0 bytes in use. A labelled checkpoint with no other change uploads nothing either, as the manual says.

Closing the attempt with a command would have cost a commit and an upload for each autosave that saves nothing.

**Cost.** None: the comparison has only moved, and no longer reads the new pack back from the cache.

**Test.** `TestCheckpointThatChangesOnlyGitsRecordUploadsNothing`.
