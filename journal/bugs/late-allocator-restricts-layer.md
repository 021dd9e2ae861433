# If the shared image ran out of headroom for a second, its largest layer was restricted although the disk had space, and that job's writes got `EPERM`.

A model found this by reading, while it followed a model tester's lead. It has been seen only in its test.

## Cause

The watchdog took a volume with no available block for a full disk. But an image is also in that state while its allocator is late. The restriction ended as soon as the watchdog looked at the disk, and until then even an overwrite failed.
It took a layer of more than two margins, which is 2 GiB, and a second mount.

## Fix

The watchdog applies the condition that ends such a restriction before it starts one. `TestLateAllocatorRestrictsNoLayerOnDiskWithSpace` failed without that.

## The lead

The tester's busy writer got `EPERM` once, beside 400,000 empty files and one of 700 MB, and no log was kept. That layer was too small for this bug. The likely cause is the limit on inodes, which is no bug:

| The tester's script | Result |
|---|---|
| With `max_layer_inodes` at 393,216 | The same `EPERM` after 36 s, and the log says that the layer is over its limit |
| With a limit of 532,000, the default there | No error in 240 s and 83 checkpoints |

The default is half of the image's inodes, which follow the disk's free space at the first start. It is under 400,000 with less than 24 GiB free. The tester's disk was shared, and its free space at that time is unknown.
The first guess, that a checkpoint's pause sets a flag on the file, was wrong: it only holds locks.
