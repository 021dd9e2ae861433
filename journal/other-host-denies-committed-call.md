# A call that has saved is `not_found` when it is repeated on a host without its mount, if it is an unmount or that host is cut off

This bug is open. Nothing is lost, and `tine log` has the checkpoint. A model tester found it in [the lookup for excluded hosts](removed-host-hides-committed-call.md). Release 0.2.0 behaves alike.

**Cause.** That lookup covers checkpoints, restores and advances, and runs only while the host is connected.

**No fix was built.** A checkpoint under an unmount's id proves only its first save, which a rejected unmount has too, so the catalog cannot give that call's outcome.
In an outage the host cannot tell a repetition from a mistyped name, which would then wait and be `unavailable` too.

**Test.** `TestUnmountRepeatedOnAHostWithoutTheMountGivesItsCheckpoint` is expected to fail.
