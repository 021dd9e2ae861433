# A later mount dated a restored output after an edit that followed the restore

A model tester's random test of the order of mtimes found it.

**How it shows.** Within one second, a step touches a Python or Ruby file and changes an output, the job restores, and it edits that output's input. After an unmount and a mount, make does not build the edit.
In the latest run the output was 0.85 s newer than the input. Nothing warns.

**Cause.** `isKeyedOnSecond` has two conditions. A restore waits for the next second only if it replaces such a file, and a touched one is edited in place. A replay tests only the mtime and the size, so it moves its live mtimes into the next second, when the job was writing again.

**Fix.** The replay leaves out a file whose content is equal, as the restore does. That removes one cause of a replay's window ending after its restore's. Another is a job that has since unpacked files with old mtimes, each of which lengthens the window.
So an ordered replay also gives new mtimes, in order, to the later files that its window overtakes (`addLaterEntries`).

**Cost.** A copy-up of each such file. They count toward the replay's half of the layer.

**Tests.** `TestReplayKeepsAnOutputOlderThanAnEditInTheSecondOfItsRestore` and `TestReplayKeepsAnOutputOlderThanAnEditWithinItsWindow`.
