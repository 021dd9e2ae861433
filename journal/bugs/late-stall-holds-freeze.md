# A write that stalls just as a checkpoint's freeze starts holds every writer of its volume until it ends, which can take more than 10 s.

The model that wrote [the search for stalled writes](freeze-waits-for-store.md) found this by reading. Nobody has seen it outside its test.

`FIFREEZE` holds new writes and then waits for the running ones, and neither a signal nor `FITHAW` ends that wait. The search precedes it, so it misses a write that stalls in between. Before Linux 6.7 it also misses a copy-up that waits for the store.
A wait for the store ends after about 30 s. One for a job's own FUSE server that writes to the volume ends only when that server is killed. A slow disk lengthens the freeze's flush in the same way.

**Open.** Another search in the helper would shorten the interval and not close it. Interrupting the write would shorten it, and a page fault yields only to a fatal signal.

[Inode locks](../inode-lock-pauses.md) were built to replace the freeze. They can be ended at any time, and hold every job that writes by system calls. So this now takes the checkpoint of a job that [still needs the freeze](../inode-lock-pauses.md#what-still-needs-the-freeze), chiefly one that stores through a mapping without a gap.

Removing that last freeze was built too, and ends this bug. But a job that stored to a mapped file of 32 MiB without a gap then got `unavailable` in 7 of 10 checkpoints, after 4 to 8 s each, with no fault at all. That is worse than a stall that takes a coincidence, so it was dropped.

`TestWriteThatStallsAsFreezeStartsHoldsNoNeighbour` starts the helper behind a stalled write, and is marked as expected to fail.
