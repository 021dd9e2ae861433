# On a loaded machine the fault suite cut a host's power before its worker had stopped, and blamed the product for the I/O error

`TestDeletions/host-old-disk` failed once in CI, under the race detector: a deletion got `write the request log: input/output error` instead of `not_found`.
The reply was true, since the disk had been shut down under a running worker. A real power cut stops both at once.

**Cause.** `Cluster.Pause` signalled one process for each reading of the process table, and the suite gives it 1 s, because a process may be blocked in the kernel.
On a loaded machine that second can end before the worker has been signalled at all. This was found by reading; the run's logs were not kept.
The same gap made `host-pause` weaker than its name, since the worker went on.

**Fix.** The first pass signals every process, oldest first, and each of its threads: a signal for a process may go to a thread that is blocked in the kernel, while the others run on.
Accepting the error in the deletion's check was rejected, because other checks make the same assumption.

**Test.** `TestPauseStopsTheWorkerAfterItsContextHasEnded` fails without the fix. No assertion, limit or seed of the fault suite has changed.
