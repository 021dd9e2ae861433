# After a crash of the daemon beside a failed disk write, the host did not start again

A model tester found this with a layer of over 1,000 files and one file open for writing. The disk rejected writes around the grace deadline. Every later start said that another process held `guard.lock`, until the watchdog was killed.

The background task that flags a large layer waited, after an error, until it was cancelled, so that the worker's gate went on rejecting opens. A seal from outside the worker waits for that task, with a context that never ends, and holds the lock meanwhile.

In a seal the task now ends, and the seal returns its error, which is logged. The files that it could not flag may then take writes until a worker starts, as after any failed seal.

My first test let a job's `fsync` consume the error before the seal, which then succeeded.

`TestSealOfALargeLayerEndsAfterAFailedSync` in `internal/layer` shows it.
