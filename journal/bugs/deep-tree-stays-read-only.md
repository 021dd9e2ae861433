# With a low descriptor limit, a mount with a deep tree stayed read-only after an outage

Found by a model tester, with a limit of 4,096 descriptors and a depth of 2,040, which a checkpoint accepts. The reason in `status` ended with "too many open files". The systemd unit's limit avoided it.

**Cause.** `immutable.Layer.Clear` held two descriptors for each level: one in the upper directory, and one in the overlay. So did the check for immutable symlinks.

**Fix.** Both close the overlay's directory whenever [the walker](deep-tree-passes-grace.md) closes the upper one, and reopen it through `..`. The overlay has no file handles, so the pass fails if a job has moved the subdirectory.
That takes a parent without the flag, as after an interrupted switch.

By reading, `Clear` also took `EMFILE` in the overlay for a missing entry, and could report success while that inode kept its flag. It now fails.

**Test.** `layer.TestTreeDeeperThanTheDescriptorLimitBecomesWritable` failed before the fix.
