# A thin disk that was full for some seconds made a saved layer read-only for good, although no data was lost

A model tester found this regression of [the record of a repeated failure](reboot-after-disk-failure-saves-zeros.md). Only a commit of the journal had failed. A checkpointed, synced layer with a preallocated file then gave `corrupt`.

The worker knew from the failed mount that all data was stored, and mounted the image again. That mount now began with an `fsync`, to record the journal's abort, and the disk was still full.
The worker exited with the image unmounted, and its successor had to assume a loss.

A remount that knows that all data was stored no longer records the abort. It needs no commit, as before.

The tester also saw, by reading, that this record replaced the failed boot's knowledge of whether lost data is visible by the present kernel's. It now keeps the former. No test covers that, since it takes two kernels.

`TestRemountAfterAFailedCommitSucceedsWhileTheDiskIsFull` in `internal/layer` shows the bug. The tester's reproduction passes.
