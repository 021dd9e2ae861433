# After a clean stop, `e2fsck -f` made a healthy layer with a preallocated file read-only for good.

A model tester found it in the unreleased fix for [a reboot after a disk failure](reboot-after-disk-failure-saves-zeros.md). An offline `resize2fs` requires that check.

**Cause.** A full check clears ext4's errors, so the daemon took any full check for a possible failure.

**Fix.** A seal that has stopped all writes syncs the volume. If ext4 has no new error or warning then, it records that all data is stored. Until the next worker removes that mark,
a full check is no evidence of a failure. An error in the superblock still is.

**Cost.** One more sync at the end of a seal. **Left:** [a check with no seal before it](fsck-after-power-loss-fails-layer.md).

Test: `TestFsckAfterASealFailsNoLayer`. The tester's reproduction passes.
