# A fork whose control socket could not be created succeeded without it, if the worker died during the call

A model tester put the socket below a file of the snapshot, and killed the worker among 16 forks. Without the crash such a fork is `failed_precondition` and leaves nothing. 0.2.0 has it too.

**Cause.** The mount's record is saved before its socket is created. Recovery keeps the mount and only logs the socket's error, and the repetition checks the lease but not the socket.
The job then cannot save through the socket. `checkpoint` on the host works, and nothing is lost.

**First fix.** The repetition creates the socket. If that fails for good, it removes the mount unless a process has written to it, and returns the error.
A file in the runtime directory existed until the mount's first socket, so that a mount which a call had returned was never removed for a socket that it had lost since.
A reboot deleted that file, and a repetition after it again succeeded without the socket.

**Fix.** The fact is now in the mount's record: its stage is `Opening` until just before the first reply that returns the mount. The first try and every repetition run one function, `finishOpening`.
The rename to `Mounted` is not flushed. If a power loss undoes it, a repetition only checks the mount again, and removes none that has an unsaved change.

**Cost.** One rename for each mount, in place of the creation and deletion of a file for each mount with a socket.

**Tests.** `TestRepeatedForkFailsWithoutItsControlSocket` failed before the first fix, and `TestForkRepeatedAfterARebootFailsWithoutItsControlSocket` before the second.
`TestRepeatedForkKeepsAMountThatHasLostItsControlSocket` covers the returned mount.
