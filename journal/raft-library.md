# go.etcd.io/raft instead of hashicorp/raft

## Problem

The starting design named hashicorp/raft. Prototype figures, three replicas with synced logs: hashicorp/raft 1.8 with Pebble gave
4 ms for one client and 42,500 commands/s at p99 31 ms for 512, and failed over in 0.5 to 0.7 s with 300 ms timeouts. Embedded
etcd 3.7 gave 3.3 ms and 28,200/s, and its 8 GiB limit holds one day of history. Both lost an acknowledged write when a replica
returned on an old disk. Speed did not decide, then; the rejoin guard did.

## Options

| The guard must | hashicorp/raft | go.etcd.io/raft |
|---|---|---|
| Keep a replica from voting and campaigning | Wrap the transport and forge answers, while the library's own goroutines and timers run | Drop messages, and do not call `Tick` |
| Raise the term to a fence | Forge an RPC | Step one local message |
| Reset the leader's match index | It never lowers one; remove and add the server through the log | Four local `ApplyConfChange` calls, with no entry |
| Be simulated deterministically | No: goroutines and wall clocks | Yes: a pure state machine |

I built only the second. The hashicorp column comes from the prototype and from the library's design, not from an attempt.

The price is the log store, the transport, snapshot transfer and the event loop. A state of tens of gigabytes needed its own
snapshot store with either library.

## What the library's source taught

- A heartbeat's commit index is `min(match, committed)`, and the follower trusts it. On an old disk that panics, or commits an entry
  of another history. The replica now takes it only if its entry at that index is of the leader's term.
- A sole voter answers `ReadIndex` without waiting for an entry of its term. The commit index is not synced by itself, so after a
  restart that read would be stale. Reads wait for such an entry.
- Removing and adding a voter locally shrinks the quorum in between (four voters need three, three need two), and the library tries to
  commit at that moment. A placeholder voter that acknowledges nothing is added first.
- Election timeouts come from `crypto/rand`. `testing/cryptotest.SetGlobalRandom` makes the simulation repeatable.
