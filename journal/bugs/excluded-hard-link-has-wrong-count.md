# In a fork, a hard link with excluded names had a wrong `st_nlink`, and if its directory was moved and created again, deleting some names dropped a write from the others

**Found** by a model that followed a random test's hint of a wrong `st_nlink` after a restore. In a directed test the restored mount had the right count, and its fork did not. No restore is needed.

**Cause.** An excluded name keeps its stored entry, which includes the link's count, and the lower filesystem reported that count.
After a saved name is removed, a fork showed two names with `st_nlink` 3. After [a copy of excluded entries](copied-hard-link-loses-write.md) it showed three with `st_nlink` 2.
Overlayfs counts down from that number, and deletes its copy at 0. So a job that wrote the file and removed two names read the base's content through the third.
An export and a restore trusted the count too, and made two files of those three names.

**Fix.** The host counts the names of all hard links of a snapshot once, and keeps only the counts that differ from the stored ones. It starts when the snapshot is mounted, and the lookup of a hard link waits for it.
A listing does not wait: it returns such a name without its attributes. An export links every name to one staged file.

| Option | Verdict |
|---|---|
| Correct the entries in a checkpoint | Not built. It changes excluded paths, repairs no stored snapshot, and an advance and a restore build trees too |
| Follow the cycle of names at each lookup | Not built. Nothing leads from the cycle to a copy |
| Report the stored count while the store is down | Not built. An overlay inode keeps its first count, so the loss would return |
| Count in the reader | Chosen. It was first rejected for its cost |

Callers share the count's progress, and none waits for another, because a job's lookup, a checkpoint and git's hook have different timeouts.
A corrupt directory is skipped, and no count is then lowered. Otherwise one lost pack would make every hard link of the snapshot unreadable.

**Cost.** Each host reads the directories that have hard links once for each snapshot that it mounts, also if no job enters them. The first lookup of a hard link waits for that, and gets `EIO` if the store stays down and no cache has them.
With 80,000 names in 8,000 directories, on a loaded machine, a `stat` right after each of four forks took 225 to 481 ms, against 1 to 5 ms before. The checkpoint of a write to that file took 63 to 82 ms, against 111 to 352 ms.
A snapshot without hard links pays nothing. An export or a restore makes one more `unlink` for each linked file.

**Tests.** `TestLastNameOfACopiedHardLinkKeepsAWrite` and `TestForkCountsTheNamesOfAnExcludedHardLink` failed before the fix.
`TestCopiedHardLinkIsOneFileInAForkAnExportAndARestore`, `TestOnlyRemainingNameOfAHardLinkKeepsAWrite` and `TestUncountedHardLinkIsListedButNotLookedUp` cover the rest.
