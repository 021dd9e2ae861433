# Jobs on a trunk's head made their hosts prefetch an earlier, collected commit

Found by a model tester. Three jobs that read 12 MB each caused over 13,800 GETs of deleted packs, against about 55 GETs in all if no job had used the earlier commit.

**Cause.** Snapshots share the inode of an unchanged directory, and its cached description kept the parents of its first lookup. The predictor followed them to the old root, and fetched the rest of that snapshot. Each stripe of a missing pack costs over 30 GETs.

**Fix.** If a directory's root is no longer attached, the filesystem moves its description below the parent of its latest lookup. If that root is detached too, the predictor fetches only within the directory. The same jobs now make 53 GETs, and none misses.

Remembering a missing pack at its loader was rejected: a staged pack is missing from the store until its flush, so a remembered miss could fail a good read. Replacing the description at each lookup is not enough, since the kernel looks up only the top of a shared subtree.

**Cost.** Each request that reaches the predictor walks to its root and takes a mutex. A job loses read-ahead across a shared directory whose latest lookup came from a snapshot that has since been detached.

**Test.** `TestSharedDirectoryIsNotReportedAsPartOfADetachedSnapshot`, which fails without the move. No test covers the predictor's part.
