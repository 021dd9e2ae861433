# In a fork, a hard link with excluded names can have a wrong `st_nlink`, and if its directory was moved and created again, deleting some names can drop a write from the others

**Found** by a model that followed a random test's hint of a wrong `st_nlink` after a restore. In a directed test the restored mount had the right count, and its fork did not. No restore is needed.

**Cause.** An excluded name keeps its stored entry, which includes the link's count, and the lower filesystem reports that count.
After a saved name is removed, a fork shows two names with `st_nlink` 3. After [a copy of excluded entries](copied-hard-link-loses-write.md) it shows three with `st_nlink` 2.
Overlayfs counts down from that number, and deletes its copy at 0. So a job that writes the file and removes two names reads the base's content through the third, unless the kernel has that name cached.

**Open.** No fix was built. Correcting the entries in a checkpoint changes excluded paths, which must stay as they were, and repairs no stored snapshot.
Counting the names in the lower filesystem would read every directory with a hard link before the first `stat` of one.

**Tests**, expected to fail: `TestLastNameOfACopiedHardLinkKeepsAWrite` and `TestForkCountsTheNamesOfAnExcludedHardLink`.
