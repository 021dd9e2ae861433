# A test of the grace deadline hung for good in a request for metrics

`TestGraceDeadlineHoldsWhileAReadyWorkerHangs` hung once on a loaded machine, in `curl`.

**Cause.** It polled the worker's metrics until 2 s of the window were left. The supervisor rightly replaces that worker at about the same time, and the next one stops at the test's failpoint before it serves anything.
The process list showed this: the request had begun just before a new worker started.

**Fix.** The test reads the deadline with 10 s left, and then sleeps until the last 2 s. Its faults and assertions are unchanged. A request for metrics now has a timeout.
