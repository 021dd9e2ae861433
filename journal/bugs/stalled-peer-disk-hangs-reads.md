# One host's stalled disk hung the reads of healthy hosts

Found by a model tester. With the filesystem of one of three hosts frozen, a job on another had read 126 of 640 cold files after 45 s, and finished 1.7 s after the thaw. The frozen host replied to pings throughout.

**Cause.** A cache write blocked while it held the disk's write lock. The loader took that lock to read a size limit, after it had accepted the request, and an accepted request was awaited for as long as pings were answered.
Two more waits had the same effect: a read that waits for the load of a whole pack, and a cache hit that appends its block again shortly before eviction.

**Fix.**

- The limit is read without the lock, and a hit waits at most 0.1 s for its second append.
- A disk is stalled once one write has taken 2 s. Its loader then declines misses and releases the waiters of its loads, so the next loader takes over and can cache what it reads.
- The host also reports the stall in its replies, and [a reader's timeout](partitioned-peer-fails-healthy-reads.md) covers hangs with other causes.

The job now takes 1 s, and 2 s if the snapshot is resident and so loaded whole. In the simulated cold storm with one of 10 disks stalled, p99 is 2.6 s against 0.6 s, and the store serves 1.40 times the snapshot against 1.08: the stalled host's loads are read twice.

**Cost.** A goroutine and a copy of 16 KiB for each block that is appended again.

**Found later.** A host that reread a corrupt block still waited for its own stalled disk, twice: for the write of the bad copy, and for that of the good one.
Now the first write drops its own blocks if they were invalidated meanwhile, and the reread waits at most 2 s for the second. `TestStalledWriteBlocksNoReread` hangs without that.

**Tests.** `TestStalledWriteBlocksNoRead` and `TestStalledLoaderOfAWholePackIsReplacedByOneHost` fail with the new timeouts disabled. `TestStalledPeersOnlyDelayReads` and `TestColdStormWithStalledHosts` have this fault too.
