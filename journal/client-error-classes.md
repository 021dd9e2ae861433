# How the client decides between unavailable and outcome_unknown

## Problem

Exit status 3 promises that nothing changed, and 5 that something may have. A wrong 3 makes a script fork twice or believe
that a checkpoint does not exist. A needless 5 is safe, but every script must then handle it, so it should be rare. The
daemon classifies what happens behind it; the client has to classify what happens on the socket. This was decided by
reasoning and tests against a scripted daemon (`client/client_test.go`), not by measurement.

## Was the request sent?

| Option | Verdict |
|---|---|
| Connect's own codes | No. It reports a refused dial and a connection that broke after the write both as `unavailable` |
| Look for a dial error in the chain | No. A context that ends during the dial has none, and `net/http` may dial again by itself |
| `httptrace.GotConn` on any attempt | Chosen. With no connection, no byte left the process. With one, assume that the request arrived |

The price is an `outcome_unknown` where a pooled connection was already dead and the daemon never comes back. The retry
below resolves the usual case, a replaced worker.

## Retrying

A killed worker is replaced in milliseconds, and the supervisor keeps the listening socket, so the client repeats a broken
call with the same request id for up to 5 s. Two details matter:

- `unavailable` from a repeated attempt does not clear the first one. The new worker may refuse because it has no lease yet,
  while the old one's commit went through. The client keeps trying, and then reports `outcome_unknown`.
- A generated id goes into a copy of the request. Storing it in the caller's message is simpler, but a loop that reuses one
  message would then get its first fork back each time.

An answer from the daemon is never retried here, `unavailable` included: retries belong to one layer, and the daemon already
retries against the servers. Ids were random text at first. They are UUIDv7 now, so that the service can tell from the age
that a result has expired, and refuse the call instead of running it again.

## Timeouts

One fixed deadline cannot serve both a 20 ms fork and an 8 GB import.

- Short calls carry a deadline, and the client waits 0.5 s longer than the daemon. With equal deadlines the client's timer
  wins the race, and every timeout is a 5 although the daemon was about to say 3.
- Long calls have no deadline. The client polls `GetProgress` and gives up when the counts have not changed for the timeout.
  A streamed response would save the polls, but would make every mutating call a stream for users of curl. The first poll is
  after a second, so an ordinary checkpoint costs no extra request.
