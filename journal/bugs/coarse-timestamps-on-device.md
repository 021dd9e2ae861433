# On a device with whole-second timestamps at `layers/`, checkpoints lost an edit that kept a file's size.

A model tester found this with `mkfs.ext4 -I 128`. An edit in the second of the previous checkpoint was never saved, and `unmount --checkpoint` deleted it.

## Cause

The daemon measured the resolution of ctimes on a volume of its own, and applied the result to the operator's device. The existing test used just such a device, but set the resolution by hand.

## Fix

The daemon examines the device's root with `statx`. An inode with neither a creation time nor nanoseconds has 128 bytes. A probe file was rejected, because a worker must start on a full or failed device.

A device without layers is rejected, with the remedy. Waiting for the next second is not enough there: a copy-up truncates mtimes, and a restore needs distinct ones.
A device that has layers from an earlier release is accepted with a warning, and with a resolution of 1 s, so that its mounts are saved correctly. A checkpoint on it can take a few seconds.

`TestEmptyDeviceWithWholeSecondTimestampsIsRejected` shows it, and so does `TestEditWithinOneClockTickIsSaved`, which no longer sets the resolution. The tester's reproduction passes.
