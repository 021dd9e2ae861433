# Following the leader, and saying exactly what happened

## Problem

A leader kill must pause checkpoints for under a second with no error. A killed leader resets its connections, but a paused one is silent, and looks
like a slow one. A failed call must say `unavailable` only if it can never commit. In the prototype figures an election alone took 0.5 to 0.7 s.

## Finding the leader

| Option | Assessment |
|---|---|
| A short timeout per try, then the next server | It must be near 300 ms, so an overloaded leader gets every call several times. Not built |
| Hedge each slow call to all servers | The same amplification. Not built |
| Poll all servers while a call is slow | 1,000 hosts, 5 servers and 50 ms make 100,000 requests a second during overload. Not built |
| **One held request per server while a call is slow** (chosen) | The call keeps waiting, and moves only when a leader of a later term appears. It cost one request a second per host and server, [since reduced](full-size-run.md) |

With three servers in one process on a loaded machine, the longest publication of 8 writers took 35 ms at the median (worst 61 ms of 5 runs) when the leader
stopped, and 581 ms (worst 604 ms) when its traffic was paused. The second is the election timeout.

## Exact outcomes

A try is in doubt once the HTTP client has a connection for it, unless a handler answers that it refused. Three cases were not obvious.

- **A refusal of the second try is not final.** The first may still be in a socket buffer, and succeed after the state changes. Recording every refusal
  under the request id would stop a user from retrying with that id. So tries share a random call id, and a refusal of a try in doubt bars only that.
- **Connect sends an empty request when it cannot encode one.** A name that was not UTF-8 came back as `outcome_unknown` after a minute of retries.
  The client now encodes the request itself first.
- **A truncated `not_found` arrives as `unimplemented`,** because Connect falls back on the bare 404. The client took that as final. It appeared once in
  100 s of the collection soak, which restarts the leader every 700 checkpoints. The first guess, a corrupted request path, was wrong: logging unknown paths showed none.
  Only a handler's complete answer is final now.

## Expiry of request ids

A retry older than the watermark must be refused, but users choose ids freely. A UUIDv7 carries its own time, so the rule applies to those, and other ids count as
new after a day. A result is kept until the later of its commit time and the time in its id, so no clock offset opens a gap. The watermark advances at most four times
as fast as real time; otherwise one forward step of a leader's clock would refuse all new ids until real time caught up.
