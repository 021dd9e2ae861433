# After a power loss, a forced `e2fsck` made healthy layers with preallocated files read-only until they are rescued.

A model developer found it while fixing [the same after a clean stop](clean-fsck-fails-healthy-layer.md). By the code, it also applies to the image of a `--max-bytes` mount that a clean stop detached.
On a kernel that hides unwritten blocks, it affects every layer with data. The usual check at boot only replays the journal, and does not count.

**Cause.** A full check erases ext4's record of a failed write, and a lost block looks like a preallocated one.

**Why it was hard.** Ignoring the check lets a checkpoint save zeros, which `TestFailureOfADeviceOutlastsItsMountAndFsck` forbids. No evidence outlasts the check. In an experiment, two copies of one filesystem lost power, one of them after an error and an abort
of its journal. After `e2fsck -f -p`, `dumpe2fs -h` of the two differed only in the time of the check, the time of the last write, and the checksum. A record outside the volume, by the daemon or its watchdog, is missing both after
a power loss and when both were dead at the failure, so trusting its absence would trade this rejection for saved zeros. No data is lost: `rescue` saves the layer.

**Fix.** Both cases are now an [unclean stop](reboot-after-disk-failure-saves-zeros.md): the layer stays writable, and one call is rejected with the file's name. So a real failure whose record `e2fsck` has erased
is reported once instead of failing the layer, and `TestFailureOfADeviceOutlastsItsMountAndFsck` expects that.

Test: `TestFsckWithoutASealFailsNoLayer`.
