# A checkpoint can save a file that was written during a large restore with an old mtime

This bug is open for a file whose metadata changes after its last write, and for directories and symlinks. A model tester found it. The content is right, and nothing warns.

**How it shows.** A restore brings back 80,000 distinct mtimes while the job creates other files. In the latest run the next checkpoint had 1 of those 14,695 files with an mtime of six years before. In a fork, make would take such a source's output as fresh.

**Cause.** A capture translates every mtime that equals a live one, whichever file has it. The expected number of hits is the count of live mtimes times the job's distinct timestamps per nanosecond, so a wider window does not lower it.

**Partial fix.** A capture does not translate the mtime of a file whose ctime equals it. A write leaves them equal, and a restore does so only by a like chance, which saves one file with its live mtime.

**What is left.** After a `chmod`, a `link` or a `rename`, the file's times are those that a restored file has after the same step. A capture keeps no ctime of a directory or a symlink.
An exact fix needs the restore to search the layer after its window, and to move each such mtime by 1 ns. That costs every restore a capture, and misses a restore that dies first. It was not built.

**Mitigation.** Write nothing during a large restore.

**Tests.** `TestFileThatIsWrittenAtALiveTimeOfARestoreKeepsItsModTime` passes, and its variant `TestFileThatIsWrittenAtALiveTimeOfARestoreKeepsItsModTimeAfterAChmod` is expected to fail. They add a view that has the file's mtime, since a real collision is random.
