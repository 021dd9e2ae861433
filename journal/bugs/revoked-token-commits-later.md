# Calls that began before a revocation committed long after it

**Found** by a model tester. An upload that ended its stream 10 s after the revocation moved a trunk's head, and a fork with `wait` mounted content that was made later.

**Cause.** The gateway checked a token at admission and at each message of a stream. It did not check at the end of a stream, which is what makes the host commit,
nor after a call's queue or its body, and nothing ended a running call.

**Fix.** The check is repeated when the request is complete, and at the end of a stream. A revocation or the token's expiry cancels its running calls.

**Cost.** One goroutine and one timer for each call through a gateway. A change that outlasts its token's expiry is now interrupted.

**Test.** `TestCallWhoseBodyFollowsARevocationIsRejected`, `TestRunningCallEndsWithItsToken`.
