# While something polled `status`, a job's unlinked file passed the layer's limit

Found by a model tester. With two calls a second, a job wrote 2,000 MiB in a layer whose limit was 1,024 MiB, and the mount stayed writable.

**Cause.** `status` walks the layer without the scan of `/proc` that finds unlinked files. It stored its result where the limiter keeps its own, and so reset the growth that makes the limiter measure again.
A restore's query of free space, and the estimate of a read-only switch's cost, did the same.

**Fix.** Those three callers share a second measurement, which the limiter never reads. Neither side reuses the other's walk any more.
A scan of `/proc` in each `status` was rejected for its cost, so `layer_bytes` still omits unlinked files.

**Test.** `layer.TestUsedBytesHideNoUnlinkedFileFromTheLimiter`.
