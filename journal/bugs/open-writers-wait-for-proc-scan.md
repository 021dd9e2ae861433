# On an overloaded machine, writes through an open descriptor went on for up to 0.94 s past a grace window of 4 s.

A model saw it in the fault suite, under the race detector at a load of 250 on 32 cores.

**Cause, by the log and the code.** The mounts without an open file switched within 10 ms. The other needed flags, and no file got one before a scan of every process in `/proc`, which finds the mapped lock tables.

**Fix.** A file with one name that is no lock table's cannot be such a mapping, so it is flagged at once. Only the others, and unlinked files, wait for the scan. In a worker, layers of over 1,000 files still find their open files by it.

Test: `TestWritesStopBeforeTheScanForOpenFiles`, which blocks the scan.
