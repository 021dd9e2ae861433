# A revoked token worked for 2 minutes through a gateway that was cut off

**Found** by a model tester, who cut one gateway off from the servers only. The token deleted a workspace 15 s after `token revoke` had succeeded.

**Cause.** `RevokeToken` slept for 500 ms and assumed that every gateway had polled, while a gateway trusted its last poll for 2 minutes.

**Fix.** Both sides use one constant. A call, and each message of a stream, passes only after a linearizable poll that began less than 500 ms before it.
A poll that lacks a revocation began before its commit, so it is too old once the command has returned. A call waits for any poll that is late enough for its own start,
so slow servers delay calls and do not starve them. `RevokeToken` also reported success when its sleep was interrupted, and is now `outcome_unknown` then.

| Rejected option | Why |
|---|---|
| Only the servers check the token, as the tester proposed | `write`, `discard` and `status` by mount id reach no server |
| Hosts learn the revocations with their renewals | A partition that cuts off a gateway and a host together leaves the hole, and `discard` destroys unsaved work |
| The command waits for each gateway's acknowledgement | It keeps the availability, but a new leader must know every gateway, which needs rows in the catalog, and one dead gateway delays each revocation by 2 minutes |

**Cost.** Availability. In a control outage a gateway used to serve calls by mount id, and running streams, for 2 minutes. Now it serves none, and streams pause.
Those calls also wait out an election. `TestGatewayInAControlOutage` required the old behaviour, which is this bug, and now requires the rejection.
With contact, a call pays for a mutex and a clock reading.

**Test.** `TestPartitionedGatewayServesNoCallAfterARevocation`, `TestCallOutlastsAnElection`.
