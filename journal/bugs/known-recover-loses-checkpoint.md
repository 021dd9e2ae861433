# After a recovery a host acknowledges a lost checkpoint again, and its `NAME@SEQUENCE` gets another digest

A model tester recovered from a server that had missed the last commits, repeated a request id, and forked under the lost name after `resume-gc`.

**Cause.** A host's request log outlives the catalog's generation. And `resume-gc` let chosen names start at 0 again.

**Fix.** A stored response carries the generation of its call. If the host has seen a later one, it replays the response only if the catalog has that
checkpoint with that digest, or that request id. Otherwise the call fails with `failed_precondition`. Running the call again was rejected: its mount or
name may by then be another. From catalog version 3, every chosen name starts above the last restore, for good;
[`NAME@0`](sequence-zero-missing-after-recovery.md) still selects the start of a fork.

The fault suite then found that this error is wrong for an unmount, whose mount is gone. That gives `not_found`, and says so; the validator learns from that reply that
the mount is gone.

**Cost.** Sequences of named workspaces have 16 digits after any restore. A host that has not reached the new catalog yet still replays, as it must in an outage.

**Tests.** `TestLostCheckpointIsNotAcknowledgedAgain`, `TestNoRefGetsASecondMeaning`. The tester's script shows both corrections in its output, but still fails, because it
also requires the checkpoint itself. Both disks that had that commit are gone, so no recovery can keep it.
