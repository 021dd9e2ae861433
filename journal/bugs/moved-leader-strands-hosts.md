# Running hosts never find a leader that has moved to another address

A model tester moved one server with `peer_addresses`. Once it was elected, hosts dialled only its old address, and turned read-only.

**Cause.** A client ignores the leader's advertised address if one of its endpoints has replied under that name, because the endpoint may be a proxy. The
name stayed for good.

**Fix.** The client forgets the name when the advertised address changes. Forgetting it at every failure would also work, but would lead a host around
its proxies after any dropped connection.

**Cost.** None.

**Test.** `TestClientFollowsALeaderThatHasMoved`. The tester's reproduction passes.
