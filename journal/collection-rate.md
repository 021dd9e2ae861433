# Collecting faster than checkpoints arrive

**Problem.** The target is 2,500 checkpoints a second. Collection freed 1,036 packs a second of CI jobs and 2,010 of longer ones, so garbage grew without bound. On 600 daemons a new leader finished no cycle in three minutes.
Releasing one checkpoint of a 2M-file trunk read all of it, for 11 s and 946 MiB on the leader.

## The rate

The old figure was the limiter's, not a cost: a batch deleted its packs at 3,000 a second and only then committed its rows at 12,000, one command at a time.
Now eight batches overlap, eight commands are in flight, and a workspace's rows share one command where they fit.

| Pacing | Verdict |
|---|---|
| A higher fixed rate | Every minute's small cycle would run at the rate that raises p99 |
| Estimate the backlog from the queue | A task does not say how many checkpoints a deleted workspace has, and deferred packs have no count |
| **Double the rate for each 5 s that a scheduled cycle has run** | Chosen. It needs no estimate. A minute of 250 a second ends at the old rate, and one of 2,500 takes about 16 s, computed |

A new leader also slept for a whole interval first, so leaders that changed more often never collected. It now counts the interval from the age of the queue. The metrics moved only at the end of a cycle, and now move with each batch.

One `tine gc` beside 2,500 publications a second from 50 clients, with three servers in one process on 24 idle cores, their logs on tmpfs, and a store in memory that takes 25 ms. 110347b5 and b27010ca alternately, three runs each:
`go test -bench 'FreeBesideCreation|FreeBundled' -benchtime 1x ./internal/server/gc`. The overlap and the higher rate were not measured apart; a model's study got 7,271 packs a second from the rate alone.

| Garbage | Checkpoints freed a second, old | New | Packs, old | New | Publication p99 meanwhile, old | New |
|---|---|---|---|---|---|---|
| Deleted, a fork and one checkpoint each | 2,414 to 2,415 | 18,748 to 20,659 | 1,207 | 9,374 to 10,329 | 8 to 9 ms | 24 to 28 ms |
| Deleted, ten each | 2,056 to 2,058 | 13,218 to 14,026 | 1,850 | 11,896 to 12,624 | 9 ms | 18 to 24 ms |
| Trimmed to one of ten | 2,063 to 2,064 | 7,338 to 7,593 | 1,394 | 4,957 to 5,124 | 10 ms | 12 to 25 ms |
| The same in bundles, with compaction | | 7,123 to 8,119 | | 4,810 to 5,483 | | 41 to 52 ms |

With no collection p99 was 3 to 15 ms. So the full rate costs latency while it lasts; in the first row the median rose from 1.3 to 6 to 8 ms too. After the last row the store had 122 MiB for 122 MiB of live packs, of 376 written.

The limits, computed: the first row takes 7 operations for a pack, so 96,000 a second allow 13,700; the rise of the median suggests that the applier is reached first. The trimmed rows are bound by the store's latency:
64 traces at a time, of three serial reads, are 850 workspaces a second. A longer cycle finds more releases in each, so that limit cannot make garbage diverge.

My first run of this benchmark showed medians of 100 ms and more with no collection. It published from one client, whose own window of calls was the limit.

## A trunk

| Option | Verdict |
|---|---|
| Compare the released checkpoint with its neighbours | That shows which objects died at a path. An object can be at other paths too, and a pack dies only with its last object |
| Skip the trees that are older than the released checkpoint | It frees only young packs. A trunk's packs die old |
| Signed counts of references for each pack, from path differences | Exact, but the frontiers of narrowed forks have no path, and a wrong count deletes data |
| Trace on a follower | The same work elsewhere |
| **Keep the graph of the trees in memory** | Chosen. A node never changes, so the graph cannot be stale, and it needs no row or format. Marking it is linear, but needs no read |

The graph does not say how much of a pack is live. So a full trace, which finds sparse packs, follows once a sixteenth of the workspace has changed. Without that, the test of the trunk's space fails.

A generated trunk of 1M files after 200 commits, on real processes with a store of 25 ms, in the same runs:

| `tine gc` | Seconds, old | New | Store reads, old | New | The leader's peak, old | New |
|---|---|---|---|---|---|---|
| The first of this leader | 3.3 to 3.7 | 3.9 to 4.4 | 1,853 to 1,870 | 1,717 to 1,734 | 626 to 681 MiB | 316 to 321 MiB |
| One more checkpoint released | 2.8 to 3.3 | 0.24 to 0.31 | 1,541 to 1,640 | 0 | 751 to 766 MiB | The same |

The remaining 0.3 s were not profiled; any cycle makes several serial requests. The memory fell because a large workspace no longer fills the cache of decoded nodes. **Each leader still reads each trunk once,** and a little more slowly than before.
Storing the graph would avoid that, at the price of a format whose corruption deletes data.

## What stands in the way

**With keep-last, traces are the store's main source of requests.** A trace reads each live pack that has a tree. In the bundled row that was 6,156 GETs for 2,000 workspaces, in one earlier run.
Reading the servers' copies of recent packs first cut it to 210 to 282, with those of compaction. But the servers keep at most 4 GiB, which is 14 minutes at 250 checkpoints a second and about 80 s at 2,500, computed.
A long session has older live packs, and the cache of 256 MiB does not hold the trees of 40,000 workspaces. That case was not measured. Deferring traces trades these reads against the bound of 1.5 on space;
a cache of packs on the leader's disk would not.

## Slow commits

On [separate machines](where-the-time-goes.md) the collector freed 806,000 of 1,460,000 checkpoints in ten minutes. All figures above are from commits of a few milliseconds, and there a commit took 57 ms at the median and 353 at p99.

I first suspected the traces, whose cost follows a workspace's live data. On one machine, 200 real mounts with the same rate for each mount traced 47,000 nodes for 26,000 freed checkpoints, which is cheap. The limits were counts of concurrent calls:

| Limit | At 100 ms a commit | Change |
|---|---|---|
| Eight commands of up to 64 rows | 1,975 checkpoints a second, in virtual time | 10,877, with up to 56 further commands that start at a fixed rate |
| Eight compactions, each with a view, two commits and three store requests | About 20 a second, computed. The load fills ten objects a second, and each is compacted several times | Up to 56 more in the same way, within the same 128 MiB. A page has 1,024 bundles instead of 256 |
| A full interval after each cycle | The collector idled for a minute with a backlog | The interval counts from the start of a cycle |

A plain limit of 64 commands was rejected: where commits are fast, all of them would wait in the applier ahead of checkpoints, which is 100 ms at 40,000 rows a second. With the fixed rate the longest such wait in the simulation rose from 10 to 17 ms.
The test is `gc.TestRowsAreFreedQuicklyAtAnyCommitLatency`. A comparison on real servers with delayed commits was abandoned, because the machine's load average was 200 to 400: the old code's run failed, for a reason that I did not record, and the new one had publications of 52 s.

**I had dismissed the traces too early.** A sample from 40 hosts on Garage, with commits of 21 ms and before these changes, had a cycle of 76 s. Its traces made 18,397 store reads of about 2.3 GB, and each waited 303 ms for the limit on requests.
That is 128 KiB a read, so by their size these were blocks of the trunk, in which the forks' deltas have their bases. The cache of blocks had 512 entries in first-in order, and each 5 KB pack took one. Full blocks now also have an LRU of their own, of 256 MiB.
A trace could skip a base in another workspace altogether. I rejected that: after restores in both directions such a base can point back into the traced workspace, and a missed pointer deletes data.

A scheduled cycle now gives up on a GET after 15 s with no byte, and tries that workspace or object again later. A hedge has no other key to request, and the S3 client already repeats a stuck attempt after 10 s.
`tine gc` and the audit still wait for the client, because a caller needs their result.

## Yielding to an overloaded leader

On 1,000 daemons at 2,500 checkpoints a second, before the changes above, a new leader stayed overloaded for 55 s, and again for 35 s after a stall of the store. Both times it was collecting with cold caches, and its serial applier had little room.
More concurrent commands would make that worse, because the ramp raises the rate whatever the clients see.

A scheduled cycle now runs at 1,000 operations a second while clients' commands queue for admission, and its ramp then starts again. Stopping it altogether would let a lasting overload fill the store.
The audit and `tine gc` do not yield: commands wait for the audit, so its yielding would lengthen their queue. This is tested in virtual time. [On a fleet](thousand-daemons.md#the-third-question), these changes together freed nearly three times as much.

The applier's profile had no single cheap cut. Decoding rows was a quarter of its time, and recording bundles 30%.
