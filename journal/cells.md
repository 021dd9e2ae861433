# Cells: every host serves, and follows while idle

## Problem

In a fresh storm on 600 daemons, each fetched 150 MB, and only the 128 owners sent any. Over half of the machines served nothing, and the top tenth served 1.4 to 2 GB each in 30 s,
which is the limit of their links, on the cores that their own jobs needed. [Following](following.md) drew on the same owners, started after a minute of mounts, and took 10 minutes to 3 hours.

## Options

| Design | Verdict |
|---|---|
| The owner redirects to a host that has just read the block | Not built. Nearly every redirect needs a new connection: 2 ms of CPU time and two round trips |
| A mesh of random neighbours that exchange bitmaps | Not built. It suits bulk copies only, so jobs' reads would need a second mechanism |
| A tree of fan-out 4 over such neighbours | Not built. A job's miss would cross five hosts that are short of CPU time |
| Cells of 8 or more, with one holder for each stripe | Chosen. One more role, 7 to 15 more connections, and one mechanism for both uses |

A stripe flows from its owner to 7 relays, 59 holders and 600 hosts. The depth is fixed, so beyond the 1,000 hosts for which the fan-out is about 10, cells grow and the time is no longer logarithmic.

## Method

The simulation of [pack-loader.md](pack-loader.md), one run for each figure. It has no CPU time, and a link is one queue. *The storm* is `TestFreshStorm` with 200 hosts, 43 owners, links of 30 MB/s as
for three daemons on one machine, and 167 jobs in 3 s that each build one of three projects. The paused hosts stop halfway.

## What each part gains by itself

| The storm | p50 / p99 / slowest, ms | The busiest host sent | Slowest with a tenth paused, ms |
|---|---|---|---|
| Before | 670 / 1,288 / 2,434 | 79 MB | 11,397 |
| Cells | 545 / 989 / 1,051 | 57 MB | 4,294 |
| And a stripe's hedge delay of 1.75 times the usual, not 7 to 12 | 563 / 1,086 / 1,111 | 59 MB | 1,420. Two more seeds: 1,182 against 1,142, and 1,166 against 973 |
| No scaling at all (not kept), those two seeds | Slowest 1,151 and 1,376, with three times the hedges | | 2,208 and 1,148 |
| A late owner's readers ask their cell at once (replaced), three seeds | Slowest 1,246, 1,163 and 1,021 | | 2,254, 1,448 and 1,630 |
| They ask the second copy, which may redirect them, and then their cell (kept), seeds 1 and 3 | Not run | | 2,049 and 1,189 |

**So a tenth of the hosts paused adds about 200 ms for one seed and 800 ms for another, against a target of 300.** The first seed reads the store, so some stripe lost both copies.
Reader, holder, relay and the new owner then each find out for themselves that both are silent, one after the other. That is read from the code, and was not traced.

The long delay dated from a time when a hedge caused a read of the store. Under load the hedge delay is about 100 ms, and four of those, scaled, are seconds.

`TestHotSetReachesAllHosts` has every host read the same 4 MiB, which takes 47 ms of a link.

| Slowest host, and the owners' part of the bytes | Marked as shared | All at once, unmarked | Over a second | At once, a tenth paused |
|---|---|---|---|---|
| 20 hosts, 4 owners | 102 ms, 17% | 181 ms, 44% | 51 ms, 63% | 191 ms, 25% |
| 240 hosts, 48 owners | 183 ms, 16% | 208 ms, 13% | 90 ms, 21% | 427 ms, 28% |
| 600 hosts, 128 owners | 283 ms, 22% | 280 ms, 12% | | |
| 128 hosts, all owners | 690 ms, 169% | 413 ms, 174% | 55 ms, 99% | 1,000 ms, 151% |

The table is from the variant that asked the cell at once. The kept one gave 99, 116, 51 and 175 ms on 20 hosts.

- A relay that asks the second copy after one hedge delay, and not after four, took the paused case on 54 hosts from 1,030 to 355 ms, and the healthy one from 204 to 260.
- Before a late owner's readers asked their cell first, they all hedged to its relays: 738 ms and 69% unmarked on 600 hosts.
- In a burst without cells, up to 74% of the bytes are sent twice, for relays and hedges. A cold burst on 128 hosts took 348 ms, against 351 with the long delay.

## Following

| Stripes in flight; tolerated delay | A host's rate on a link of 90 MB/s | Hedge delay meanwhile |
|---|---|---|
| 2; three times the fastest transfer (kept) | 43 MB/s | 15 ms |
| 3; three times | 48 MB/s | 22 ms |
| 3; four times | 50 MB/s | 31 ms |
| 4; five times | 54 MB/s | 29 ms |

That is with 30 hosts and 6 owners, so 2.2 GB would take 51 s. With 100 hosts the busiest sent 1.46 times the data and the median 1.07. `BenchmarkFollow` needed 5.6 ns of CPU time for a byte, at both ends
together, on a loaded machine: a third in system calls, an eighth in AES, and no part worth removing. A host also serves each byte about once, so on slow cores the processor is the limit and not the link.

### The first version failed on 600 daemons

It followed files during the import, and paused for only 0.5 s after a mount and 0.1 s after a miss. Against the old code on the same machines, with other changes too, in one run each:

| | Before | First version |
|---|---|---|
| Import | 49 s | 65 s |
| Followed by each daemon when the storm began | 0 | About 170 MB |
| Followed inside the fresh storm; inside the generated one | | 70 MB; 40 MB |
| Generated, ready p99; the daemons' CPU time | 1.77 s; 1,450 s | 3.5 s; 2,540 s |
| Redirects for each daemon in the generated storm | 0 | 470 |

My guess was that following would fit into the gaps between one host's jobs. But a gap on one host is a job on its peers, which serve it, and on the other daemons of its machine.
The simulation has no CPU time and could not show that. Now a mount stops both directions for 15 s, files wait until 10 s after the import, and an owner redirects popular stripes only above 8 MiB/s, not 2.
The price is that a host with a job every 15 s follows at one stripe a second, and needs 2.4 hours for 2.2 GB.

That version also had a fault. A fetch could ask for a copy more than once when its hedge delay grew meanwhile, and the replies then exceeded their channel, which blocked the link for ever.
A simulation of 240 hosts that never shut down showed it.

## Limits

- Owners are the oldest hosts, and may share few machines. Below 136 hosts there is no cell.
- A pack is known to hold trees only if an import wrote it while it was resident, or it holds large directories.
- A stripe whose two owners are both paused still waits 1 s if over a sixth of the owners seem unresponsive.
