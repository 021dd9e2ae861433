# A gateway reported a committed call as `unavailable`

A model tester made a checkpoint through a gateway, killed the host, and repeated the request id. The result was `unavailable`, which says that nothing has changed.

**Cause.** A gateway counted only the tries of the running call as in doubt.

**Fix.** If the mount's host or its route cannot be reached, a change with a request id of the caller's is `outcome_unknown`. With `Tine-Generated-Id` no earlier call can have used the id, so that stays `unavailable`.
My first fix missed `move` and a read-only `mount`, which have routes of their own. The test is `e2e.TestGatewayPlacesAroundFailures`.

**What remains.** A gateway that has no contact with the servers rejects a call before it reads the request id, and a client that reaches no daemon cannot tell a first call from a repetition. Both give `unavailable`, and the guarantees now say so.

**A race that the same test found, in 2 of 10 runs with the race detector.** A gateway died during a fork, so its host abandoned that try and released the lease. The repetition reached another host before the release, and got `lease_held`.
By the time that the gateway looked for the holder there was none, and it returned `outcome_unknown`. That was true, but the fork could have succeeded. The gateway now places the call once more. No test forces that order.
