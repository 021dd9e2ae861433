# Calls that began before a revocation committed long after it

**Found** by a model tester. An upload that ended its stream 10 s after the revocation moved a trunk's head, and a fork with `wait` mounted content that was made later.

**Cause.** The gateway checked a token at admission and at each message of a stream. It did not check at the end of a stream, which is what makes the host commit,
nor after a call's queue or its body, and nothing ended a running call.

**Fix.** The check is repeated when the request is complete, and at the end of a stream. A revocation or the token's expiry cancels its running calls.
A gateway that is cut off cannot do that, so the servers also reject a revoked token's lookups, forks, leases, pins and the checkpoint of its import. Releases carry no token, so the cleanup works.

**What remains.** Behind such a gateway, a running change of one mount, such as a checkpoint, and a `delete` or `set` by name can still finish.

**Cost.** One goroutine and one timer for each call through a gateway, and one row lookup for each of its commands. A change that outlasts its token's expiry is now interrupted.

**Test.** `TestCallWhoseBodyFollowsARevocationIsRejected`, `TestRunningCallEndsWithItsToken`, `TestServersRejectTheRunningCallsOfARevokedToken`, `TestMountOutlastsTheRevocationOfItsToken`.
