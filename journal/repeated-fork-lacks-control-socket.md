# A fork whose control socket cannot be created succeeds without it, if the worker dies during the call.

A model tester put the socket below a file of the snapshot, and killed the worker among 16 forks. Without the crash such a fork is `failed_precondition` and leaves nothing. 0.2.0 has it too.

**Cause.** The mount's record is saved before its socket is created. Recovery keeps the mount and only logs the socket's error, and the repetition checks the lease but not the socket.
The job then cannot save through the socket. `checkpoint` on the host works, and nothing is lost.

**Open.** No fix was built, for lack of time. The repetition could create the socket, and remove an unchanged mount if that fails for good.
It must first tell a mount that never was ready from one whose socket a job has removed since, which the record does not say.

**Test.** `TestRepeatedForkFailsWithoutItsControlSocket` is expected to fail.
