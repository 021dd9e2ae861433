# The restore of one file copied every newer directory

A model tester found it. [The fix for directories as inputs](restore-ignores-directory-input.md) had caused it, and was in no release.

**How it showed.** A tree had 10,100 directories that were newer than its files. The restore of one file took seconds, and failed with `limit_exceeded` in a layer of 64 MiB, where the release succeeds.

**Cause.** Each newer directory counted as a newer file: it was copied up, and the restore failed if the copies did not fit. An immutable directory failed it too.

**Fix.** The files are selected first, as if there were no directories. A directory that is in the layer, or above a selected file, then gets its new mtime for free. Of the others the newest 256 get a copy, if the space allows.
If one is left out or is immutable, the restore warns and goes on.

| One run each, on a loaded machine | Before | After |
|---|---|---|
| Restore | 8.1 s | 0.6 s |
| The next mount | 8.2 s | 0.4 s |
| Restore with `--max-bytes 64MiB` | Fails | Succeeds |

**Cost.** An output that was stale only against such a directory looks fresh, as in the release, but with a warning from the restore. A later mount does not repeat the warning.

**Test.** `TestNewerDirectoriesBeyondTheLimitsGiveAWarning`.
