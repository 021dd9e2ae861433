# Measuring, flagging or deleting a layer took memory for every name of a directory, and a job can add hard links without limit.

The model that [bounded the memory of scans](job-long-paths-exhaust-memory.md) found this by reading. `fd.Walker` listed a whole directory before it visited an entry. A scan rejects a layer with too many names, but a deletion cannot. Ten million names of 255 bytes would have taken about 3 GB.

**Fix.** The walk visits each read of 32 KiB before it makes the next. POSIX lists every entry that is neither added nor removed meanwhile exactly once, so deleting the visited ones is safe.

Batches had first been rejected on paper, because a job also chooses the depth, and each level holds one. That is true: with batches alone, 300 levels of 100 names failed the test. So below 32 levels a read has 512 bytes.
What a level still costs is its descriptor and a few stack frames, which the limit on descriptors bounds.

**Cost.** More system calls in directories that are over 32 levels deep. It was not timed.

**Tests.** `TestWalkDoesNotHoldAllNamesOfADirectory` and `TestWalkDoesNotHoldTheNamesOfEachLevel`.
