# Fast failover without spurious elections

## Problem

A leader kill must pause commits for under 1 s. Short timeouts give that, but a loaded machine then elects leaders for no reason.
Prototype figure: 0.5 to 0.7 s with 300 ms timeouts.

## Changes

`BenchmarkFailover`, 40 failovers a row, three servers in one process on a shared 32-core VM at a load average near 45. The election
timeout is 400 ms. Times run from the failure to the next commit, in ms.

| Variant | Leader stops: p50 / max | Leader goes silent: p50 / max |
|---|---|---|
| Timeout only | 525 / 774 | 547 / 713 |
| Campaign when the leader's connection closes | 29 / 443 | 521 / 763 |

A killed process closes its sockets, so followers forget the leader and campaign within a few ticks. Pre-vote makes a false alarm
harmless. The 443 ms run waited a whole timeout, which fits a split vote. A split vote after a *silent* failure would take over 1 s;
none of these 80 runs did.

Against spurious elections:

- The protocol goroutine never waits for an fsync, so heartbeats pass a slow disk.
- Ticks that a starved process misses are dropped, and waiting messages are handled before a tick.
- A replica whose own vote is still being synced does not tick.

## Failures

- I thought that the last rule covered slow disks. In the simulation, with fsyncs of three timeouts on the candidate and eight on
  its voter, no leader was elected in 200 timeouts: each vote arrived after its candidacy had expired. Each further candidacy now
  waits twice as long, up to 16 times, and that test elects a leader.
- Heartbeats that pass a slow disk also keep a leader with a *dead* disk in office. It now steps down after ten timeouts.
- Commands could be 32 MiB. Under the race detector one such entry delayed the heartbeats behind it past the timeout, again at
  every retry. The limit is 8 MiB. A second connection for heartbeats would remove the cause, but no command comes near the limit.
