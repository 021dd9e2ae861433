# Behind a load balancer, a call that advances times out

**Found** by a model tester, with two gateways behind a least-connections TCP load balancer. Every Python upload that outlasted its timeout was `outcome_unknown`.

**Cause.** The SDKs poll `GetProgress` on another connection, which reached the idle replica. A gateway knew only its own calls.

**Fixed in part.** A gateway that lacks the call asks the host of the request id's route, or else the host to which the id hashes. That finds uploads, and changes by a workspace's name.
It costs one read of the catalog for each such poll. `TestAnyGatewayReportsTheProgressOfAnUpload` shows it.

**Open** for a call by mount id, a fork, a writable mount, a move, and an upload that went to another host because of a failure. Their host follows from nothing that `GetProgress` has.

| Option | Why not |
|---|---|
| Clients count `not_found` as progress | A call through a gateway that hangs would never end while another answers its polls |
| Ask every host | Each poll of a storm would cost one call for each host |
| Bind a route for every call | One more command for each fork and checkpoint |
| Send the progress in the call's own response | It is the right fix, and a change of the protocol and of three clients |

Until then, give callers the gateways' URLs, or balance by the caller's address.

**Test.** `TestAnyGatewayReportsTheProgressOfAFork` is expected to fail.
