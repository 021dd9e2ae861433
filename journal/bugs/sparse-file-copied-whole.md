# On a full disk, a checkpoint copied a busy sparse file into memory with its holes

A model tester found it in the last hour of work.

**Cause.** A file whose apparent size fits an eighth of the machine's memory is not compressed. One of 4 GiB with 70 MB of data took over 4 GiB of memory and paused its writer for 3 s. The saved bytes were right.

**Fix.** Only a file with no hole gets the plain copy. The compressed copy skips holes.

**Test.** `capture.TestHolesTakeNoMemoryOnFullDisk`, which was marked as failing before.
