# While the leader could not read the store, a large checkpoint on a busy host ignored its timeout.

A model tester found this regression by reading [the wait for the leader's confirmation](replica-failover-loses-checkpoint.md). The sole server's endpoint replied 503, and another mount of the host
kept saving small checkpoints. `checkpoint --timeout 3s` was still running when it was killed after 30 s.

**Cause.** The confirmation was retried under the upload's context, which any progress of the host's store requests extends. That suits a wait in the host's queue, but says nothing about the leader.

**Fix.** A failed confirmation is not retried once the call's timeout has passed since the read-back. A staged pack then waits for the leader's flush, as on an idle host.

**A second fix.** A try in progress was at first not interrupted, so that a slow store would fail no more uploads than before. One that hung could then outlast the timeout on a busy host.
Confirmations now [wait for a limit on their host](confirmation-load.md), so a backlog waits there and not in a try. The tries of one confirmation together get the call's timeout.

**Tests.** `TestWaitForConfirmationEndsAtTheTimeoutOnABusyHost` is the tester's reproduction. `unconfirmed.TestHungConfirmationEndsAtTheTimeoutWhileOthersSucceed` has the hung try.
