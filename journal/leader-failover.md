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

## A paused or slow leader

Two cases stayed slow. A leader that was paused within 30 s of any election cost over 2 s, because [every election lengthened the timeout](full-size-run.md).
A leader that ran 20 ms of every 200 kept its office, because its heartbeats still came within the timeout.

| Change | What it is for |
|---|---|
| An election alone no longer lengthens the timeout. A late heartbeat still does, and so does a leader that went silent within 8 s of its election | The pause. A load that deposes each new leader now costs at most two elections before the long timeout applies |
| At the timeout the followers campaign at once, in the membership's order and two ticks apart | Raft's random wait added up to a timeout. My first version drew the tick at random, as after a closed connection, and votes split: 48 ticks in the simulation, against under 30 |
| Each server measures its own pauses, as the time between ticks less the process's CPU time. A leader resigns if two or more pauses took a third of the last 1.2 s, and a majority reports 8% or less | The slow leader. An overloaded leader is late too, but it uses CPU time, and its load would follow the office |
| A leader that resigns sends every server a message of the next term | Before, they waited for a timeout, often the long one |

Three servers and 600 simulated hosts published 2,500 checkpoints a second on an idle 32-core machine. In each run the leader was killed at 2 s, its successor paused
for 3 s at 8 s, and the third slowed for 5 s at 17 s. The builds alternated. The changes were measured together; each column depends on different rows above.

| Slowest call, ms | Killed | Paused | Runs a tenth of the time |
|---|---|---|---|
| Target | 300 | 600 | 1,000 |
| Before | 133, 243, 94 | 2,586, 2,197, 2,051 | 52, 18 and 62 arrivals found every mount waiting |
| After | 287, 166, 243 | **669, 669, 588** | **1,384**, 811, 773, and no failure |

The pause misses its target in two runs of three. Its limit is the timeout of 400 ms, a turn of 40, the election, and then the 1,100 calls that have queued, which take about 100 ms.
A timeout of 300 ms would meet it, but the hosts of a real fleet delayed heartbeats by more than that. The slow leader needs three pauses, or 600 ms, to be recognized.
The killed leader's range overlaps the old one, and its median is higher; three runs cannot tell whether that is real.

**Elections under load did not return.** Five servers had one core each, with 600 hosts and 20,000 mounts. The leader was killed as a backlog of 20,000 began.
All six runs ended in the same term, after that one election. The backlog took 8.0, 6.5 and 6.7 s before, and 7.6, 6.9 and 6.8 s after. Arrivals beside it that found
every mount waiting were 214, 149 and 193 before, and **346, 250 and 262** after, which I cannot explain. This did not run on separate machines, where the tunnels delay heartbeats too.

| Rejected | Why |
|---|---|
| A separate connection that carries only a pulse, so that a busy leader is never silent | It needs a new message, which released servers reject, and the overload above gave no reason for it |
| Followers judge the leader by its heartbeats' delay | They cannot tell a pause from overload |

A leader whose CPU quota is several cores can use its whole quota in a burst, and its pauses then go unseen.

## A new leader with an apply backlog

On [separate machines](where-the-time-goes.md) a leader that was paused for 4 s delayed calls for 6.9 s. The election was on time, but its winner had just been restarted. Its log was complete, and it served nothing until it had applied
that log. A restart also clears the long timeout, so such a server is the first to campaign.

A server now has a backlog if an entry has been committed and not applied for four ticks. It then votes, but does not campaign until the backlog is gone or it has had no leader for eight timeouts.
The bound keeps an election possible when every server has a backlog, and it exceeds the others' long timeout. A count of entries was not used, because the time to apply one varies with its commands and the machine.
The change only removes candidacies, so it cannot add an election under load. An earlier implementation of this idea took the slowest call on one machine from 4.5 s to 0.5 s; this one is tested in the simulation.

A server whose log is the only one that a majority accepts still has to win, and calls then wait for its backlog.
