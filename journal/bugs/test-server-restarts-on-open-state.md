# A test restarts a server whose state is still open

`TestCollectionResumesAfterEachFailedStoreRequest` failed once under load, for a model that was working on something else: the restarted server got "lock held by current process".

**Cause.** `server.Run` closes its connections, but does not wait for their handlers. One that holds a view keeps the state's database open. A real server exits then, so only tests, which restart it in the same process, can see this.

**Fix.** `servertest`'s `Stop` waits until the database's lock is free. Making `Run` wait for its handlers was rejected: some finish their work for seconds after a cancellation, which would delay each real stop.

Test: `TestServerRestartsWhileACancelledCallHoldsAView`, which fails with that message without the wait.
