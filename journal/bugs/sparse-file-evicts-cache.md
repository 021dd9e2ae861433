# A checkpoint of a busy sparse file emptied the host's cache

Found by a model tester. A job kept overwriting 64 KiB of a file of 1 TiB. Its checkpoint took the cache from 16 MiB to nothing, on a disk with tens of gigabytes free, and in the next store outage 40 of 40 resident files gave `EIO`.

**Cause.** Before it copies files to the spool, a capture evicts enough of the cache for them. It counted their apparent sizes, although the copies keep the holes.

**Fix.** It counts the allocated bytes of each file of 256 KiB or more. That costs one `open` and one `fstat` for each such file that is copied.
Keeping the block count in the scan's node was rejected: nodes are compared to find changes, and writeback changes that count.

**Test.** `capture.TestHolesReserveNoDiskSpace`.
