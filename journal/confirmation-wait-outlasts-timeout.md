# While the leader could not read the store, a large checkpoint on a busy host ignored its timeout.

A model tester found this regression by reading [the wait for the leader's confirmation](replica-failover-loses-checkpoint.md). The sole server's endpoint replied 503, and another mount of the host
kept saving small checkpoints. `checkpoint --timeout 3s` was still running when it was killed after 30 s.

**Cause.** The confirmation was retried under the upload's context, which any progress of the host's store requests extends. That suits a wait in the host's queue, but says nothing about the leader.

**Fix.** A failed confirmation is not retried once the call's timeout has passed since the read-back. A staged pack then waits for the leader's flush, as on an idle host.

**What remains.** A try in progress is not interrupted, so that a slow store fails no more uploads than before. On a busy host, a try that hangs can therefore still outlast the timeout. That was not run.

**Test.** `TestWaitForConfirmationEndsAtTheTimeoutOnABusyHost` is the tester's reproduction. It failed before the fix, and passes now.
