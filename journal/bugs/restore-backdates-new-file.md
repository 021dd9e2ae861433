# A checkpoint can save a file that was written during a large restore with an old mtime

This bug is open. A model tester found it. The content is right, and nothing warns.

**How it shows.** A restore brings back 80,000 distinct mtimes while the job creates other files. In the latest run the next checkpoint had 1 of those 14,695 files with an mtime of six years before. In a fork, make would take such a source's output as fresh.

**Cause.** The live mtimes lie on a grid within 10 ms, there 124 ns apart. `getStoredTime` translates every mtime on that grid, whichever file has it.

**No fix was tried.** The translation needs a second fact, such as the ctime, which equals the mtime only for a written file. Captures, restores and git's index all call it with the mtime alone.

**Mitigation.** Write nothing during a large restore.

**Test.** `TestFileThatIsWrittenAtALiveTimeOfARestoreKeepsItsModTime` is expected to fail. It adds a view whose grid has the file's mtime, since a real collision is random.
