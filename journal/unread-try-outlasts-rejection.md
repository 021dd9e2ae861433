# A `delete` that waited in a stalled host's socket deleted a saved workspace, after another host had rejected its request id

**Found** by `TestDeletions/worker-kill` in the fault suite, once, on a loaded machine. A job cancelled `delete job` on one host, got `not_found` for the same id on another, and then forked and saved `job`. At the end the workspace was gone.
The record has no entry for the first try, so that it was delayed in this way is inferred. A pause of the first host gave the same loss every time.

**Cause.** [The age of a call](waiting-try-outlasts-rejection.md) was counted from the daemon's call of the control service. A request that a paused or restarting worker read late looked newer than the rejection, and so like a new use of a free id.
Its cancellation did not stop it for certain: `net/http` notices a closed connection in another goroutine.

**Fix.**

| Caller | Rule |
|---|---|
| Any | The age counts from the worker's receipt of the request, so a stall of the request log is part of it |
| One that has closed its connection, as HTTP/1.1 clients do to cancel | The worker polls the socket before it starts a mutating call, and drops the call. A caller that leaves later was still there at the receipt |
| The command line and the Go client | `Tine-Send-Time-Ns` dates the request. Both ends read one machine's clock |

**Open.** A client without that header, whose connection stays open, can still have its first try take effect. It is told so, unless it is a gRPC client whose cancellation the worker has not read yet.
A Unix stream socket has no time of arrival, so the daemon gets the same bytes as for a new call. It must run that one, since 0.2.0 promises that a rejected id stays free.

| Option, not built | Why not |
|---|---|
| Keep a rejection as the id's result | A script that reuses its id for a later deletion would leak the workspace |
| Date a request from the daemon's last gap in a heartbeat | It misses a stall of one thread |

**Cost.** One `poll` for each mutating call.

**Tests.** `TestTryInAPausedHostsSocketHasNoEffectAfterARejection` in `test/e2e`, and `api.TestRequestOfAClosedConnectionDoesNotStart`. Both fail without the fix.
`TestTryWithoutASendTimeHasNoEffectAfterARejection` is expected to fail.
