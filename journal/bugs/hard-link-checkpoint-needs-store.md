# In a store outage, a small checkpoint that changed a hard link of the base was `unavailable` unless some cache had every directory with a hard link

**Found** by the model that fixed [a lost write](copied-hard-link-loses-write.md). It was the cost of that fix: 0.2.0 read only the directories of the file's own names.

**Cause.** Nothing in a snapshot says whether a file has names outside its cycle, so the capture searched all hard links.

**Fix.** The host now [counts the names](excluded-hard-link-has-wrong-count.md) when it mounts a snapshot, and keeps the result in memory. A cycle with that many names is complete, so the capture follows it as 0.2.0 did.
A job can open, rename or remove a hard link only after the count.

| Option | Verdict |
|---|---|
| Trust the cycle while the store is down | No. An acknowledged checkpoint could lack a write again |
| Mark the snapshots that have no such names | No. It needs a new tree format, and helps no stored snapshot |
| Read those directories after each mount | Chosen, once the right `st_nlink` needed them anyway. An eviction from the disk cache no longer matters |

**Cost.** A snapshot that is first mounted during the outage still needs those directories from some cache, and then already for the lookup of a hard link.
No reader can avoid that: a snapshot with a copied name and one without it differ only in a directory that neither the file's names nor its cycle lead to.

**Tests.** `TestCachedNamesOfAHardLinkAreListedWithoutTheStore` and `TestHardLinkIsCountedBeforeAnOutage`. The first used to demand the names with no earlier read of the other directories, which is that impossible case. It now counts first, and has no node cache.
