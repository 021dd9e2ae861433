# Overload control and the applier's row cache

## Problem

The first `tine bench fleet` against real processes collapsed past saturation. The 32-core machine was shared, at a load average of 53 to 86.

| Offered a second | 2,500 | 5,000 | 10,000 | 30,000 |
|---|---|---|---|---|
| Goodput | 2,496 | 5,000 | 3,983 | 1,755 |

2,019 of 45,391 renewals timed out and 21,616 publications had an unknown outcome. Midway the leader had refused 137,548 publications
and committed 126,378, and had used 271 CPU seconds against a follower's 80. The generator was starved too, by up to 11 s.

I expected the applier to dominate the leader's CPU. In a profile with the cache below it was 8%. Most of the rest is HTTP/2, TLS, system calls and
scheduling, spread flat, and a refused call pays for that too. So admission control on the server alone cannot keep the goodput up.

## Changes, in `a4a5222`

| Cause | Change |
|---|---|
| 1,000 hosts may send 64 calls each to a queue of 4,096 | Each client has a window that halves at a refusal and grows by one per window of successes. The excess waits on the host |
| In a FIFO queue under overload, every call is sent just before its deadline. Its outcome is then unknown, and the host reconciles | A call that is sent gets at least half of its timeout, and a refused one is not retried near its deadline |
| Five of a publication's six point reads are of the same few tables | A write-through cache of encoded cluster, host, workspace and mount rows, and of absent ones |

The cache needs no hook for snapshots. A command index identifies one state on all replicas, so the state machine drops the cache at any gap
between indexes. It holds bytes rather than messages, because commands modify the messages that they read before they may refuse.

## Results

The cache by itself: `BenchmarkApply -checkpoints 300000`, alternately, at a load average of 96 to 147.

| | µs per publication |
|---|---|
| Before | 123, 164, 146 |
| With the cache | 69, 101, 107 |

All three changes, on an idle machine: goodput was 13,317, 13,362 and 13,108 at 15,000, 20,000 and 60,000 offered, with no unknown outcome and no failed
renewal. That does not compare with the first table, whose machine was loaded. The window and the deadline rule were not measured apart.
On the shared machine at a load average of 100, the cache without them still collapsed at 5,000 a second.

13,300 a second is 75 µs each, which is the applier's time. Memtable insertion of eight rows is about 40% of that. A smaller memtable or
inserting in parallel with the next batch are the next steps; neither was tried, as the need is 2,500 a second.

## Filling 20M checkpoints

Through the log this takes 25 minutes even at saturation, and three copies on disk. `BenchmarkFill` applies the same commands on all cores, sorts the rows and ingests
hard links into each replica: 169 s and 8.8 GB. The first 30 s of load on it had a p99 of 60 ms, and the next 30 s, with a restart and a snapshot
transfer, 9.8 ms. Compactions after the ingestion and the 100,000 forks are my guess, which I have not checked.
It was compaction: see [compaction-limit.md](compaction-limit.md).
