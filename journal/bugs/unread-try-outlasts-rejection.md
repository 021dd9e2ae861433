# A `delete` that waited in a stalled host's socket deleted a saved workspace, after another host had rejected its request id

**Found** by `TestDeletions/worker-kill` in the fault suite, once, on a loaded machine. A job cancelled `delete job` on one host, got `not_found` for the same id on another, and then forked and saved `job`. At the end the workspace was gone.
The record has no entry for the first try, so that it was delayed in this way is inferred. A pause of the first host gave the same loss every time.

**Cause.** [The age of a call](waiting-try-outlasts-rejection.md) was counted from the daemon's call of the control service. A request that a paused or restarting worker read late looked newer than the rejection, and so like a new use of a free id.
Its cancellation did not stop it for certain: `net/http` notices a closed connection in another goroutine.

**First fix: date each try.**

| Caller | Rule |
|---|---|
| Any | The age counts from the worker's receipt of the request, so a stall of the request log is part of it |
| One that has closed its connection, as HTTP/1.1 clients do to cancel | The worker polls the socket before it starts a mutating call, and drops the call. A caller that leaves later was still there at the receipt |
| The command line and the Go client | `Tine-Send-Time-Ns` dates the request. Both ends read one machine's clock |

That left a client without the header, whose connection stays open. A Unix stream socket has no time of arrival, so the daemon gets the same bytes as for a new call,
and 0.2.0 promised that a rejected id stays free. These options were turned down at the time:

| Option, not built | Why not |
|---|---|
| Keep a rejection as the id's result | A script that reuses its id for a later deletion would leak the workspace |
| Date a request from the daemon's last gap in a heartbeat | It misses a stall of one thread |

**Fix, in 0.4.0: a final rejection is the id's result.** Three rounds of dating had each left a case, because they all tried to tell an old try from a new use of the id. Nothing in a request can do that, so the promise itself had to go.
The catalog stores the code and the message, and replays them to every later try. A use of the id for another call is `invalid_argument`; letting that call run would overwrite the row that stops the first one.
The send time, the ages, the eight samples and the index of the last rejection are deleted. Commands of formats 3 and 4 keep their effects. The poll of the socket stays, since it also stops a cancelled call that nothing has rejected.

| Rejection | Consumes the id | Why |
|---|---|---|
| `not_found`, `already_exists`, `lease_held`, `permission_denied`, `corrupt` and the like | Yes | The caller acts on it |
| `unavailable`, the wait for staged packs, a stale session | No | The host or the caller repeats the call. A control call that is in doubt still blocks its own earlier tries |
| Of a publication or a pin, or of a removed host | No | It describes one mount or host, and the next attempt has the same id |
| `not_found` of a source that the host has chosen, as for `--advance` | No | The host chooses another. Such a fork is recognized by the hash of the caller's arguments, since its ref can differ between tries |
| Of an id that the control client has generated | No | Nobody can repeat it, and an import that polls a held lease would write a row every 100 ms |

The header marks the generated ids, not the repeatable ones, so a host of 0.3.0 gets the new rule during an upgrade.
Storing only the code was considered, since wording may differ between builds. But the retry after a lost reply would then lose the cause, and no decision reads the text.

**Cost.** A script that reuses a rejected id gets the old error, with the advice to take a new id. A rejection that a host makes by itself, such as a bad path or a `--wait` that timed out, reaches no catalog, and stops no try on another host.

**Tests.** `TestTryInAPausedHostsSocketHasNoEffectAfterARejection` and `TestTryOfAPlainHTTPClientHasNoEffectAfterARejection` in `test/e2e`, the second of which failed before; `internal/catalog/rejection_test.go`; `api.TestRequestOfAClosedConnectionDoesNotStart`.
