# `unmount` deleted the last copy of a lost pack if the store was slow, and still does if the pack is truncated.

A model tester gave the servers' store a latency of 500 ms, saved 302 checkpoints and deleted one pack. The unmount succeeded after 5.1 s. It also succeeded with a pack that had only its first half.

**Cause.** [The check](unmount-drops-lost-pack.md) had 5 s in all, and took its timeout for a pass. For each pack the leader reads only byte 0.

**Fix.** The check ends after 5 s without a reply. An error is no reply, so an outage still adds 5 s and rejects no unmount. A canceled call no longer passes. The tester's case gives `unsaved_changes` after 9.6 s.

**Cost.** An unmount waits for all of its packs, 16 at a time.

**What remains.** A truncated pack passes. `ConfirmPack` would have to carry the needed length; there was no time to build that. A walk that finds no new pack for 5 s also ends the check.

**Tests.** `TestUnmountChecksAllPacksInASlowStore` and `TestUnmountSucceedsWhileTheStoreHangs`. `TestUnmountKeepsTheLastCopyOfATruncatedPack` is expected to fail.
