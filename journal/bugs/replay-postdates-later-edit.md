# A later mount dates a restored output after an edit that followed the restore

This bug is open. A model tester's random test of the order of mtimes found it.

**How it shows.** Within one second, a step touches a Python or Ruby file and changes an output, the job restores, and it edits that output's input. After an unmount and a mount, make does not build the edit.
In the latest run the output was 0.85 s newer than the input. Nothing warns.

**Cause.** `isKeyedOnSecond` has two conditions. A restore waits for the next second only if it replaces such a file, and a touched one is edited in place. A replay tests only the mtime and the size, so it moves its live mtimes into the next second, when the job was writing again.

**A fix to try.** Give the replay the restore's condition, by leaving out a file whose content is equal.

**Test.** `TestReplayKeepsAnOutputOlderThanAnEditInTheSecondOfItsRestore` is expected to fail.
