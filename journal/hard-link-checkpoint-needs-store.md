# In a store outage, a small checkpoint that changes a hard link of the base is `unavailable` unless some cache has every directory with a hard link

**Found** by the model that fixed [a lost write](copied-hard-link-loses-write.md). It is the cost of that fix: 0.2.0 read only the directories of the file's own names.
The changes stay in the mount, and a resident base is not affected.

**Cause.** Nothing in a snapshot says whether a file has names outside its cycle, so the capture searches all hard links.

**Open.** These were compared by reasoning:

| Option | Why not |
|---|---|
| Trust the cycle while the store is down | An acknowledged checkpoint could lack a write again |
| Mark the snapshots that have no such names | It needs a new tree format, and helps no stored snapshot |
| Fetch those directories after each mount | Every fork of such a tree pays for it, and a mount during the outage, or an eviction, still fails |

**Test**, expected to fail: `TestCachedNamesOfAHardLinkAreListedWithoutTheStore`. It covers the search, not a whole checkpoint, and passes with the search of 0.2.0.
