# A restore orders mtimes more finely than Java's tools and rsync compare them

This bug is open. A model tester found it with Maven, `tsc -b`, `javac` and `rsync -a`.

**How it shows.** A job builds, edits an input, checkpoints, builds and restores. The next build keeps the old output, and nothing warns.
In the latest run a class file and its newer source were 10 µs apart after the restore. `rsync -a`, which compares seconds, skipped a changed file of equal size.

**Cause.** `placeWindow` puts all live mtimes within 10 ms. They are 1 ms apart only if there are at most nine, and no step separates seconds.

**No fix was tried.** Live mtimes must follow every output of the abandoned state and precede the job's next write. So a wider step makes the restore wait: a second for 1,000 mtimes at 1 ms, and a second for each mtime for rsync.

**Mitigation.** `--mtimes=stored`, or `rsync --checksum`.

**Test.** `TestLiveTimesKeepTheirOrderAtTheResolutionOfATool` is expected to fail. It compares every neighbouring pair, because a single pair can straddle a boundary by chance.
