# The servers admitted more packs than one staging file holds, so a recovery lost checkpoints of any age

A model tester filled staging files of 64 MiB with checkpoints of 0.3 to 1 MB in a store outage. 25 s later a server still lacked 3 of 99 packs, and stayed `repairing` after a restart.
A recovery on it, without the host, lost three checkpoints that were 35 s old.

**Causes.** There were three.

1. Admission left an eighth of the file free. But one segment is reserved for compaction, and each other can waste up to one record of 1 MiB. With segments of 4 MiB, a file of 64 MiB is sure to hold only 45.
2. A pack needs two of three servers, and each knows only the published packs and its own. Concurrent packs passed the limit: 59.7 of 58.7 MB.
3. A full active segment was never sealed while only the reserve was free, so compaction could not free its dropped records. Found while working out the bound.

**Fix.** A server registers a capacity of at most 12/11 of what its file is sure to hold. It admits 7/8 of that, and the catalog rejects a publication beyond 9/10.
The catalog is the only place that sees all packs in one order. Its error is that of stale receipts, after which a host asks the servers again and then waits for the store. A failed append seals the active segment.

**Rejected.** Records that span segments would keep the whole 7/8, but change the file's format, its index and compaction. Allocating more than `staging_size` would break that setting.
Charging by the largest staged record would keep 7/8 for small packs, but compaction leaves holes of up to 1 MiB whatever the records' size.

**Cost.** None for a file that was created with 1 GiB or more. Smaller ones admit less: 20 MiB of 32, 43 of 64, and 421 of 512. The tester's run staged 77 checkpoints instead of 99. A staged publication reads the registry's row once more.

**Limits.** A server also holds the packs whose publication failed, until their attempts close, and only 1/60 of the capacity is sure to be left for those.
An `auto` file that its disk keeps from growing holds less than it has registered.

**Tests.** `gc.TestEveryServerHoldsAllPacksThatTheClusterAdmits`, `catalog.TestReceiptsDoNotLetStagedPacksExceedTheSmallestFile`, `packlog.TestLogHoldsItsGuaranteedBytesAfterAnyDrops` and `TestDroppedRecordsOfTheActiveSegmentAreReused`. The tester's reproduction passes.
