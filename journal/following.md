# A host's first job, following, and paused owners

## Method

Simulated figures use `TestFreshStorm` and `TestWipedStorm`, as in [pack-loader.md](pack-loader.md), with one run each. They cover only a storm's first
500 jobs in 3 s on 50 hosts, or 167 in 1 s on 200, so their p99 is higher than a whole storm's. They leave out CPU time and the background fetches.

## The large directories

A first mount fetched 9 MB of directories, on every host in the same order. The second column has neither that fetch nor its warming.

| Fresh | With the fetch, p50 / p99 | Without |
|---|---|---|
| 50 hosts | 66 / 357 ms | 100 / 177 ms |
| 200 hosts | 199 / 311 ms | 138 / 206 ms |

Later jobs lose without the directories, so the host now fetches them from 0.5 s after the mount, paced and shuffled. With that, the whole storm on 50 hosts has 44 / 141 ms, against 44 / 187.

## What following costs

This design has since been replaced: see [cells.md](cells.md).

Following starts only after a minute of mounts, so that one storm never pays for it. At first a follower slowed down only while one of its own fetches was
running. A host in a storm fetches for about a third of the time, so it would have followed at more than its jobs' rate, and no owner could object.
Now both ends count the bytes that they move for jobs, and an owner queues its followers.

`TestStormOnHostsThatFollowReadsNothingFromTheNetwork` with 600 simulated hosts and 17 MB moved 10.4 GB, which is each byte once for each host, and nothing
from the store. The storm after it read nothing from the network. The table is computed for 2.2 GB from the rates, which unit tests check.

| Hosts | Idle: a host's rate, and time | Always busy | Disk and traffic in all | An owner sends, idle; busy |
|---|---|---|---|---|
| 50 | 16 MiB/s, 2.2 min | 0.5 MiB/s or less, over an hour | 110 GB | 16; 1 MiB/s |
| 600 | 3.4 MiB/s, 10 min | 0.2 MiB/s, 2.8 hours | 1.3 TB | 16; 1 MiB/s |

A host needs 5.5 MB of memory for the index, and at most 17 MiB for listing packs.

In one run of five real hosts on one machine with 200,000 files, the two that were watched each copied the 121 to 124 MB that they lacked, and then had no cache miss
in the next 10 s. Their resident memory grew by about 85 MB meanwhile, which is more than that estimate and was not profiled.

## A tenth of the hosts paused

Then 1% of the stripes have no responsive copy, and a search waited 1 s before it asked the loader. The table has the slowest job for three seeds, on 424 MB.

| Variant | Slowest job, ms | GETs |
|---|---|---|
| Always wait 1 s | 2,201; 1,212; 1,330 | 45; 25; 25 |
| Wait only the takeover delay while at most a sixth of the owners are silent (kept) | 267; 247; 433 | 46; 25; 25 |
| Also ping all owners at the first hedge | 263; 217; 433 | 48; 23; 24 |

On 2.2 GB the slowest job went from 1,452 to 302 ms. Wiped on the small store, p99 went from 8.1 to 8.5 s and the GETs from 573 to 603.
A whole stripe still took 600 ms, because a relay waited for one paused owner after the other. It now pings the second while it asks the first.

## Wiped, on an ample store

None of these reached 500 ms, and only the first was kept.

| Variant | p99 |
|---|---|
| Before | 1,410 ms |
| No fetch of the large directories | 1,208 |
| Ranges overtake loads until one takes 300 ms, not 75 | 1,386 |
| One load at a time on a host | 1,318 |
| Ranges always overtake loads | 1,094 |
| The same, no fetch of the large directories, and shares copied at 4 MiB/s | 931 |

### The roofline

With real hosts, 2M files and a store delay of 1 s, a lone job on a wiped fleet took 23, 28 and 32 s for three seeds. So it makes 23 to 32 GETs in series,
of 94 to 127 in all: about one for each package, whose directories and files are fetched together. At 25 ms that is 575 to 800 ms with no CPU time and no hop.
The job names its next package only after it has read the last, so no cache can start that GET sooner unless it loads everything.
That takes 2.2 GB / 50 / 90 MB/s = 0.5 s of every link on 50 hosts, and longer on six. The target of 500 ms is below both bounds.

Six simulated hosts with links of 1 GB/s, 2.2 GB and 500 jobs in 15 s, which resembles one machine:

| Variant | p50 / p99, ms | GETs |
|---|---|---|
| As built | 39 / 658 | 1,015 |
| Only ranges, no pack loads | 358 / 762 | 10,664 |
| Ranges always overtake loads | 39 / 660 | 1,026 |
| Loading starts at the first fork, not the eighth | 39 / 636 | 891 |
| Both | 39 / 568 | 840 |
| Both, and 8 loads at once from the start | 39 / 558 | 763 |
| The job names its packages at the fork, as with `--prefetch` | 6 / 66 | 1,392 |

Only the last reaches the target, and it needs no change. The others were not kept: loading at the first fork makes one job read the whole snapshot, and
unbounded overtaking removes the bound on duplicate reads. On a real machine at a load of 160 on 32 cores, two storms had a p99 of 7.0 and 1.65 s.

## `read_back` was the benchmark

It is a closed loop, and between abe4ca4 and fc2a9c3 its concurrency grew from 8 to 8 for each host. Six real hosts on one machine, +25 ms, 10,000 files,
a load of 24 to 30, the same daemons and alternating runs gave:

| Concurrency | p50, ms | Checkpoints a second |
|---|---|---|
| 8 | 46, 42, 41 | 181, 195, 209 |
| 48 | 205, 119, 132 | 259, 399, 373 |
