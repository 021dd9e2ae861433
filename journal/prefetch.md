# Prefetch for the fork storm

## Problem and roofline

A job reads 1,000 files in about 17 packages, one after another. Its time is:

| Part | Floor on the test fleet |
|---|---|
| Fork | 13 ms: one commit, two flushes, one mount |
| Reading through a new overlay, with the kernel's caches cold | About 100 ms; 40 ms in a local directory |
| Each package that a peer has | 4 to 6 ms |
| Each package that no host has | One GET, 24 ms, plus the peer's round trip |

With Zipf popularity over 32,000 packages, the fleet has about half of a job's packages after 60 jobs and 85% after 5,000. The p99 of 5,000 jobs is the 50th slowest, so it is decided
in the first second, where the floor is about 350 ms for a typical job and over 500 ms for one with many small packages. The aim was one store round trip per package and no more.

## What a trace showed

The first version fetched a small subtree when a job entered it. I expected one wait per package. A trace of every blocking read of two cold jobs showed about 60 waits each, **two thirds of
them for directories above the packages**, for 1.1 and 1.5 s.

- I had guessed those directories at 5 MB for 2M files. They are 9 MB, because every package over 256 KiB is among them with all of its entries.
- A directory of several leaves recorded only its own index node in its layout, so the root's layout covered 0.6 MB of the 9. That was a bug, and the largest cost.
- A large package cost one round trip per subdirectory of ten files.

## Changes

| Change | Evidence |
|---|---|
| Read ahead in path order once two neighbouring directories are read | In the trace, a large package's subdirectories follow each other at 4 ms, where each was a GET before |
| Fix the layout of large directories, and fetch all of them at mount | Waits per job fell from about 60 to 18, of which 11 are under 8 ms. It costs each host 9 MB from peers |
| Make owners load the whole stripe around a package's nodes | 1,000 jobs: 12,293 GETs without, 8,899 with, for 5% more bytes. A package then costs one GET, not two |
| Fetch the rest of a small snapshot after an eighth has been read | A serial read of 50,000 files: 420 GETs and 6.5 s. Before, on one loaded machine with a 25 ms store, 1,031 GETs and 31 s. In a 1,000-job storm it doubles peer traffic, 1.2 to 2.5 GB |
| All of these, with a cheaper fork | 2M files: p99 1,010 to 1,170 ms before, 656 to 739 after; 30,500 GETs before, 22,200 after |

The switches for the last three comparisons are in 20147ce, and b49b94a removes them. The first two changes were not timed apart from each other.

## Warming at import

`import --warm` makes the owners load every new pack. With 25 ms added to the store, p99 was 437 ms against 1,060 ms, and the storm itself made 3 GETs. It reads 2.1 GB where 1.2 GB are needed, which is over
the limit of 1.5x, and it is no longer a cold storm. On a fleet of two hosts, each would download half of every import. So it is off by default.

Warming the whole snapshot at the storm's first job was tried in the simulation of [peer-cache.md](peer-cache.md), whose store has no limit on throughput.
With 50 hosts and 2M files, p50 fell from 149 to 45 ms, but p99 only from 503 to 421 ms, for 1.96x the needed bytes instead of 1.24x. Two gigabytes do not arrive
within the first second, which decides the p99. Not kept.

## Warming a sample of a small snapshot

A storm needs nearly all of a 50,000-file snapshot, and its first jobs waited for it one GET after another. Warming all of it at the first mount would make a lone job
cost the whole snapshot. So each of a host's first 8 mounts has the owners load a random 4 MiB (ca735fe). A few dozen jobs then cover the snapshot with no coordination.
50 separate hosts, 5,000 jobs in 30 s, alternating:

| Tree | Ready p99 without | With | GETs without | With |
|---|---|---|---|---|
| 50,000 files, two seeds | 298, 343 ms | 259, 267 ms | 826, 807 | 340, 328 |
| The Go distribution, 67 MiB stored | 834 ms | 845 ms | | |

The store's bytes are the same. A job on the Go distribution reads 12 to 39 MB, and those of the first half second have a median of 965 ms. At 90 MB/s
and several jobs a host, I expect that the host's link is the limit there, but I did not measure it.

## Learned prefetch lost

I first only estimated that it would not help. Both forms were then measured.

**From the same storm.** The simulation gave every job an oracle: it prefetches the truly most popular packages at its fork, which no learning can beat.
50 hosts, 2M files, 5,000 jobs in 30 s:

| Packages prefetched | p50 | p99 | From peers |
|---|---|---|---|
| None | 149 ms | 503 ms | 5,760 MB |
| 32 | 149 ms | 498 ms | 5,764 MB |
| 128 | 147 ms | 498 ms | 5,791 MB |
| 1,024 | 135 ms | 750 ms | 7,662 MB |

The popular packages are those that the fleet has after a few jobs anyway. The misses that decide the p99 are the unpopular ones, and a list long enough to hold
them fills the links just when the first jobs need them. So no protocol for sharing popularity was built.

**From the same trunk** (1a78a5f, removed by 22aac3b). A host remembers the paths of the first 128 packages that its jobs read, and prefetches them from each new snapshot.
The kernel hides repeated reads, so the order of first reads has to stand in for popularity. The test was its best case: a storm on one import of the 2M files, and then
other jobs of the same distribution on a second import that shares no pack. Eight separate 4-core hosts, four Garage nodes, about 190 jobs in 4 s, three seeds, alternating:

| Second storm | p50, ms | p99, ms | From the store, MB | From peers, MB |
|---|---|---|---|---|
| Without | 337, 350, 450 | 892, 1,460, 2,930 | 302, 293, 356 | 310, 304, 385 |
| With | 404, 347, 440 | 2,180, 1,280, 2,360 | 342, 332, 392 | 377, 370, 450 |

No gain that exceeds the noise, for 12% more store bytes and 20% more peer bytes. On a real trunk most popular packages are unchanged and cached, so it could gain even less.

## The store was the first thing to break

| Store | 2M files, cold |
|---|---|
| 6 Garage nodes, fsync, default sockets | 55 ms per GET, even at 33 jobs a second |
| The same with `TCP_NODELAY` | 28 ms per GET. At 167 jobs a second: 1.4 s per GET, and 799 of 1,667 jobs timed out |
| 30 nodes, fsync | 100 ms per GET, 280 ms per PUT; ready p99 2.6 s over 1,000 jobs |
| 30 nodes, no fsync | 24 ms per GET and per PUT; ready p99 0.99 s over the same jobs |

I first blamed the 2-core hosts and moved to 8 cores. That took the p99 of a fork from 130 to 45 ms, but the reads stayed slow: the jobs' own checkpoints, through Garage's fsyncs, were delaying its GETs.
Durability tests keep fsync on.

## A false alarm

One run reported a file missing from a fork. The file was not in the source either: a mistake in my command had described the 2M-file snapshot to the checker as the 50,000-file tree, which is a prefix
of it except for one truncated package. It showed that the checker finds one wrong name among 200,000 reads.
