# `mount --read-only` with a control socket inside that mount gave `internal`

A check of the fault suite noted it, and a model that [checked such notes](../suspected-bugs.md) saw it again on a real cluster.

**Cause.** The socket's `EROFS` had no class.

**Fix.** The call is `invalid_argument`, and says to choose a path outside the mount.
That fix compared paths, so a model tester still got `internal` for a socket in another read-only mount. Any `EROFS` outside the socket's own mount is now `invalid_argument` too.

**Test.** `TestControlSocketInsideAReadOnlyMountIsRejected`.
