# `unmount` deleted the last copy of a lost pack if the store was slow, or the pack was truncated.

A model tester gave the servers' store a latency of 500 ms, saved 302 checkpoints and deleted one pack. The unmount succeeded after 5.1 s. It also succeeded with a pack that had only its first half.

**Cause.** [The check](unmount-drops-lost-pack.md) had 5 s in all, and took its timeout for a pass. For each pack the leader read only byte 0.

**Fix.** The check ends after 5 s without a reply. An error is no reply, so an outage still adds 5 s and rejects no unmount. A canceled call no longer passes. The tester's case gives `unsaved_changes` after 9.6 s.

**Cost.** An unmount waits for all of its packs, 16 at a time.

**Second fix.** A truncated pack still passed, and so did a walk that found no new pack for 5 s. Adding the needed length to the leader's test would have missed changed bytes,
so the host now [reads the objects themselves](unmount-drops-lost-pack.md). Each step of the walk counts as progress.

**Tests.** `TestUnmountOnADrainingHostChecksAllPacksInASlowStore`, `TestUnmountDoesNotWaitForTheStoreButADrainDoes` and `TestUnmountKeepsTheLastCopyOfATruncatedPack`.
