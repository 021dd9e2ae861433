# After a power loss, a forced `e2fsck` makes healthy layers with preallocated files read-only until they are rescued.

A model developer found it while fixing [the same after a clean stop](clean-fsck-fails-healthy-layer.md). By the code, it also applies to the image of a `--max-bytes` mount that a clean stop detached.
On a kernel that hides unwritten blocks, it affects every layer with data. The usual check at boot only replays the journal, and does not count.

**Cause.** A full check erases ext4's record of a failed write, and a lost block looks like a preallocated one.

**Open.** Ignoring the check lets a checkpoint save zeros, which `TestFailureOfADeviceOutlastsItsMountAndFsck` forbids. No other evidence was found that outlasts the check, and nothing was built. No data is lost: `rescue` saves the layer.

Test: `TestFsckWithoutASealFailsNoLayer`, marked as expected to fail.
