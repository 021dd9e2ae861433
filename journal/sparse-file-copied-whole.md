# On a full disk, a checkpoint copies a busy sparse file into memory with its holes

A model tester found it in the last hour of work. No fix was built, for lack of time.

**Cause.** A file whose apparent size fits an eighth of the machine's memory is not compressed. One of 4 GiB with 70 MB of data took over 4 GiB of memory and paused its writer for 3 s. The saved bytes were right.

**Test.** `capture.TestHolesTakeNoMemoryOnFullDisk` is expected to fail.
