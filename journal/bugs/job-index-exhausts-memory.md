# A job's index of 1 MB took 1.4 GiB in an advance

**Found** by a model tester. 300 entries of version 4 shared a prefix of 1 MB. `tine advance` took the worker from 54 to 1,437 MiB.

**Cause.** The advance kept each expanded path that the target lacks, each directory above it, and a line for each conflict. It also read the whole cache tree, of up to 4 GiB, for the ID of its root.

**Fix.** Every scan of an index stops once its paths exceed 128 MiB and ten times its bytes, which bounds the time of the other readers. An advance also charges each path that it keeps, and each directory,
against 32 MiB and ten times the index, up to 1 GiB. The scanner's limit alone left 128 MiB of paths, and one path with 500,000 slashes. The advance keeps five conflicts and a count, and reads 128 bytes of the cache tree.
`HEAD` and a loose ref are limited to 64 KiB. The same run is `limit_exceeded` at 68 MiB.

**Cost.** One addition and comparison for each entry of a scan.

**Test.** `TestAdvanceBoundsTheExpandedSizeOfAJobsFiles`.
