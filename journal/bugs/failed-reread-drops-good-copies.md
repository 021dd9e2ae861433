# A reread that failed dropped good cached copies

A model found this while it traced [the loss of a staged pack](cache-drops-staged-pack.md).

**Cause.** A read that gets wrong bytes, or finds no pack in the store, is repeated as a reread. That dropped the extent's blocks on this host and on every possible owner, and only then read the store.
If the store had lost the pack, or was down, one failed read destroyed the last copies of those blocks, and of the other files in them.

**Fix.** A reread reads the store first, and drops the copies only if it has bytes to replace them.

**Cost.** The invalidations used to travel during the store's request. Without that, the next read could reach an owner before they did, so a reread now waits for their replies: one round trip, and at most the takeover delay. A healthy read makes no reread.

**Test.** `TestFailedRereadDropsNoCachedCopy`.
