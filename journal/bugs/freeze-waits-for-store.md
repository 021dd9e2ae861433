# In a store outage, a checkpoint's freeze held every writer of its host for 25 s.

A model tester found this in the new [freeze](pause-truncates-dd-output.md), before any release had it. Another job was in a `write` whose buffer mapped an uncached file, and `FIFREEZE` waited for that write as it did [for a splice](freeze-deadlocks-with-splice.md).

An interrupt would shorten such a write. So the worker first looks in `/proc` for blocked writes to the volume, and waits for them with nothing held. After 10 s the checkpoint gives `unavailable` and names the process.

It costs two reads of `/proc` for each thread of the machine before a freeze. Two faults stay open: [that `unavailable`](stalled-write-fails-busy-checkpoints.md), and [a write that stalls after the search](late-stall-holds-freeze.md).

`TestFreezeDoesNotStartBehindStalledWrite` shows it. The tester's reproduction passes.
