# On an overloaded store, the fork of a staged checkpoint failed while the store served the leader's other flushes.

A model tester limited MinIO to 16 requests a second, staged 300 checkpoints, and forked one more. The fork was `unavailable` after 60 s, and the backlog took 555 PUTs for 296 packs.

**Cause.** An awaited pack was taken only between two pages of 128 packs, shared their queue, and was recorded when the whole batch had ended.
A flush's timeout of 20 s included the leader's own queue, so PUTs that had succeeded timed out before their read-back.

**Fix.** A second flusher writes only awaited packs, in the most urgent class. It leaves a pack to a running batch of the backlog for 5 s, and then writes it under another key number.
The timeout no longer runs in the queue.

**Cost.** An awaited pack may be written twice. The tester's fork took 29 s on a loaded machine, since its requests share the store with those in flight.

**Test.** `gc.TestAwaitedPackDoesNotWaitForABatchOfTheBacklog`. The tester's reproduction passes.
