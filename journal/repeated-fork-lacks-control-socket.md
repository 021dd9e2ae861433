# A fork whose control socket cannot be created succeeded without it, if the worker died during the call.

A model tester put the socket below a file of the snapshot, and killed the worker among 16 forks. Without the crash such a fork is `failed_precondition` and leaves nothing. 0.2.0 has it too.

**Cause.** The mount's record is saved before its socket is created. Recovery keeps the mount and only logs the socket's error, and the repetition checks the lease but not the socket.
The job then cannot save through the socket. `checkpoint` on the host works, and nothing is lost.

**Fix.** The repetition creates the socket. If that fails for good, it removes the mount unless a process has written to it, and returns the error.
A file in the runtime directory exists until the mount's first socket, so a mount that a call has returned is never removed for a socket that it has lost since.

**Cost.** One more file for a mount with a socket. The workspace of such a failed repetition stays, as the error says. A reboot deletes the file, and a repetition after that still does not check the socket.

**Tests.** `TestRepeatedForkFailsWithoutItsControlSocket` failed before the fix. `TestRepeatedForkKeepsAMountThatHasLostItsControlSocket` covers the returned mount.
`TestForkRepeatedAfterARebootFailsWithoutItsControlSocket` shows the remainder after a reboot, and is expected to fail. No fix of that was built.
