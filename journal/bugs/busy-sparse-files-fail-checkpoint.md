# A checkpoint of 17 busy sparse files of 1 TiB failed with "file too large"

Found by a model tester. The files had under 5 MiB of data, and every checkpoint was `internal` until the job was idle.

**Cause.** The spool gave each copy a range of its apparent size in one file, and ext4 limits a file to 16 TiB.

**Fix.** The spool starts another file at 2 TiB. So a capture holds one more descriptor for each 1 to 2 TiB of apparent size that it copies.
A file for each large copy would need far more descriptors for a job with many sparse files of a gigabyte. The range of a replaced copy is still freed only when the capture ends.

**Test.** `layer.TestCopiesOfSparseFilesExceedTheLargestFileOfExt4`.
