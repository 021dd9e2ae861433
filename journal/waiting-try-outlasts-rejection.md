# A call whose client still waits on one host can take effect after another host has rejected the same request id

**Found** by a model, as the limit of [the fix for delayed tries](late-delete-after-rejection.md). The waiting client is told of the effect, and there is only one.

**Cause.** A rejection leaves its id free. The catalog rejects the delayed try, but its caller then sends it again, exactly as a new call with that id does.

**Open.** Only the two hosts' clocks, or a read of the catalog before each call, could tell those two apart, and a partition delays that read too. Recording the rejection as the id's result would
break the promise that the id stays free. No fix was built. A client avoids this by ending one try before it starts the next.

**Test**, expected to fail: `TestWaitingTryHasNoEffectAfterARejectionOnAnotherHost`.
