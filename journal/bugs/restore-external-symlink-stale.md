# After a restore changes a symlink that leads out of the mount or to an excluded path, an excluded output that was built through it can look fresh, and the restore only warns

**Found** by a model, as the limit of [the fix for other symlinks](restore-symlink-stale.md).

**Cause.** make compares the mtime of the file that a symlink leads to, and not the symlink's own.

**Open.** make compares the referent with the output, and the restore owns neither. A rebuild needs one of these:

| Change | Why it is wrong |
|---|---|
| A new mtime for the referent | It is outside the mount, where other jobs share it and the daemon may not write for a job, or it is excluded, and may itself be an output that then looks fresh |
| An old mtime for the output | No name marks it, so every excluded file would need one. One of them may be an edited input, whose stale output outside the mount then looks fresh |
| Deleting the output | The same file may be the only copy of an input |

If the output is outside the mount too, nothing in the mount takes part in the comparison.

**Test**, expected to fail: `TestOutputOfARestoredSymlinkThatLeavesTheMountIsRebuilt`. `TestOutputThatCanLookFreshIsReported` checks the warning.

**Mitigation.** The caller knows whether the excluded files may go. [`--discard-excluded`](../restore-time-modes.md) deletes them, so the output is rebuilt. `TestStoredMtimesRebuildWhatExcludedAndExternalInputsAffect` shows it.
