# A restore could make an output that was stale in its target look fresh, if over 64 MiB of the base were newer than that output

**Status:** fixed. The restore copies up to 1 GiB, and beyond that is rejected unless it names [a mode of mtimes](../restore-time-modes.md). A file that git tracks is exempt.

**Found** by a model, as the limit of [the search for newer inputs](restore-stale-build.md). At first it hit any mount with over 5,000 unchanged entries.

**Cause.** A restored output gets a new mtime, so every unchanged file that was newer needs one too. The search for those stopped at 5,000 entries, and each new mtime costs a copy-up.

**Fixed** for the search. It was thought to need a new tree format, but a directory's newest mtime depends only on its digest, so the host computes it once and caches it. The search skips every directory with no newer file.
The files of a git import share an mtime, so it finds only later commits and edits there. If the copies do not fit, it gives up the oldest restored mtimes first, so recent outputs keep their order.

On a loaded machine, with an import of 500,000 files, an input that was edited and not built, and then three builds and rollbacks in a fork on another host:

| | Output after `make` | Warning | Restores | A later `tine mount` on another host |
|---|---|---|---|---|
| Before | Stale | Yes | 1.3, 1.3, 1.0 s | 0.8 s |
| After | Right | No | 2.4, 1.3, 0.9 s | 1.8 s |

So the first restore of a tree on a host, or the first replay of one, reads all of its directories. A restore can also copy 64 MiB more than before, and cause more needless rebuilds.

**Beyond the limit on copies** it stayed open at first. A restored file may be the input of an output outside the mount, so it must become new. It may be the output of any newer file, so all of those must too.
The kernel shares the base's attributes among all forks, so each of them needs a copy-up. That was built, by removing the limit. In a directory import of 50,000 one-block files with distinct mtimes,
a rollback of the oldest file took 32 s, and 7 to 8 s when repeated, against 0.2 s before and 0.6 s with the limit. That grows with the tree, to about 20 minutes for 2 million files, and every excluded output
is then rebuilt. It makes each ordinary rollback worse than the bug, so a limit stays.

**Fix.** The search now returns the mtime from which on the order holds. If a restored file is older, the search runs again with 1 GiB, and if it still is, the restore is `limit_exceeded`.
Rejecting at 64 MiB would have failed every rollback beside one newer file of that size, which takes a fraction of a second to copy.

With 30,000 small files of distinct mtimes, in one run on a shared machine at a load of over 100, a rollback of the oldest took 17 s, and 4.5 s when repeated, against 0.4 and 0.2 s with the wrong order before.
With `--mtimes=stored` it took 0.14 and 0.16 s.

**Tests.** `TestLiveTimesKeepTheOrderOfALargeTarget`, `TestReferentGetsANewTimeInALargeMount`, `TestRecentOutputStaysStaleBeyondTheCopyLimit`, `TestOldOutputStaysStaleBeyondTheCopyLimit`,
`TestStaleOutputStaysStaleOrIsRejected` and `TestOnlyTrackedFilesAreRestoredBeyondTheLimitOfCopies`.
