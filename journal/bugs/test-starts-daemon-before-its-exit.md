# Tests that stop and start a host's daemon failed now and then with "is not ready: it exited".

A model developer saw it in 1 of 30 runs with the race detector, on a loaded machine. The node's log had no second start.

**Cause**, by reading. The tests took the supervisor for ended once `/proc/PID/exe` was gone. An exiting process loses that link with its memory, before its working directory and its locks.
`Start` still saw a running node, launched nothing, and then saw it exit.

**Fix.** The tests wait until the process has no thread left. The product is unchanged.

Test: `TestKilledStopReportsARollbackOnlyIfTheDiskHasFailed` showed it, by chance.
