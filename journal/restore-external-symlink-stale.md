# After a restore changes a symlink that leads out of the mount or to an excluded path, an excluded output that was built through it can look fresh, and the restore only warns

**Found** by a model, as the limit of [the fix for other symlinks](restore-symlink-stale.md).

**Cause.** make compares the mtime of the file that a symlink leads to, and not the symlink's own.

**Open.** Only a change to that file or to the output would cause a rebuild. Other jobs may share the first, and a restore promises to leave excluded paths alone.

**Test**, expected to fail: `TestOutputOfARestoredSymlinkThatLeavesTheMountIsRebuilt`. `TestOutputThatCanLookFreshIsReported` checks the warning.
