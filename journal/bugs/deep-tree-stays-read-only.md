# With a low descriptor limit, a mount with a deep tree stays read-only after an outage

Found by a model tester, with a limit of 4,096 descriptors and a depth of 2,040, which a checkpoint accepts. The reason in `status` ends with "too many open files". The systemd unit's limit avoids it.

**Cause.** `immutable.Layer.Clear` holds two descriptors for each level: one in the upper directory, and one in the overlay.

**Open.** No fix has been tried. It needs [a walk with a bounded number of descriptors](deep-tree-passes-grace.md), and a way to reopen the overlay's directories, whose paths can exceed `PATH_MAX`.

Test, expected to fail: `layer.TestTreeDeeperThanTheDescriptorLimitBecomesWritable`.
