# The round trips and CPU time of a job that nothing predicts

## Problem

On 600 daemons a generated job is ready in 0.25 s at the median and 1.9 s at p99, and waits for its daemon for 69% of that. I expected 24 serial round trips to be most of the wait.
[The earlier work](cold-read-cost.md) had left one machine at a p99 of 167 to 182 ms against a target of 100, and at 95 to 100 ms of the daemons' CPU time a job against 60.

## Method

This kernel has no `netem`, so round trips are counted on a model of the block cache, in which every block arrives one round trip after its first request, on a link of unlimited rate.
The recordings and `rg` ran through real FUSE and overlay mounts, with `-round-trip 20ms` of `BenchmarkRecording` and `BenchmarkJob`. The tree of 2M files ran through the prefetcher's own test fixture on a simulated clock,
with five jobs on each of 16 to 40 empty hosts, and without the background fetch of large directories. Counts and profiles are from a VM at a load of 35 to 200, and times from an idle one. No change was measured on separate machines.

## Round trips

| A generated job at 2M files waits for | Round trips, mean of a host's first five jobs |
|---|---|
| Its packages: nodes and data, which already travel together | 13.8 |
| Large directories above them | 13.6 |
| Files of large packages, and chunked files | 0.6 |

So **nothing is left to gain within a package,** and keeping all of the trunk's nodes on every host would gain no more than keeping the 8.4 MB of large directories. With those a job takes 15 round trips for about 17 packages.
The fleet's generated storm followed another storm, and read 2.0 MB a job from peers where this model has 1.8 with those directories and 2.5 without. So its 15 round trips were probably about 50 of the 183 ms of waiting. **My guess was wrong: most of the wait is the daemon's own work and wake-ups.**

| Change | Round trips | Bytes |
|---|---|---|
| Fetch the upper directories at a mount | A host's first job: 49 to 27 | 0.4 MB more in that job, and the same over five. Every host of a storm pays that, whatever its jobs read, so it was not kept |
| **Fetch them once a job has entered two** | 49 to 33; the second job 31 to 24; p99 of all five 60 to 44 | The same |
| **Fetch a crawl's nodes in the smallest subtree that holds all of its listings** | `make`: 110 to 62 | 16.8 MB, unchanged |
| **And four times as many nodes for each listing** | `make`: from 62 to between 50 and 54. Eight times gave 49 | Unchanged. `go list` stays at 21 to 25 round trips and 12 MB, and `rg` at 31 to 34 |
| **Size a crawl's data by the listings since it began to read** | None | Some runs of `make` fetched 32 MB, and now 17. After 1,500 listings they read a few directories of `tools`, which then got the budget of all of those |
| Fetch a large directory's subtree only after reads in order | `make`: 3 more | 1.5 MB less. About even, so not kept |

The benchmark's earlier count of misses had shown 36 for `make`. It left out each prefetch that the job's own arrival starts, and those cost a whole round trip too.

Hedging was left alone. A read is hedged after 10 ms at the least, and a job sends 39 requests, so I estimate that a stalled peer costs a typical job about 10 ms. The fleet's slowest 1% were on 11 machines that were starved themselves.

## CPU time

A profile of three daemons in a local storm, kernel included, had 184 ms a job with the read-back:

| Part | ms |
|---|---|
| FUSE handlers | 62, of which about 13 are zstd and SHA-256, 15 the batches of lookups, 7 the page stores, and 11 receiving and replying |
| The Go scheduler, `sysmon`, stack growth and the garbage collector | 30, of which the collector is 3 |
| Fork, checkpoint, unmount and read-back | About 40 |
| Profiles and hot sets | 12 |
| The prefetcher's workers | 7 |
| Listing the resident packs, once | 7 |
| Peers, the disk cache's writes, and the rest | About 26 |

| Change | Gain by itself |
|---|---|
| A population keeps all of its decoded frames | A directory's files share frames with its subdirectories, so 0.82 of 2.06 MB had been decoded twice, and now 0.06. For `rg`, 58 of 119 MB, and now 22 of 83 |
| A reply waits while its population progresses, in place of 3 ms | From between 272 and 295 requests a job to 262 on the loaded VM, where there were 322 before both changes. **On spare cores it was a loss by itself,** see below |
| Both | The daemon's CPU time over the job's own fell by 10% on one core, 7% on two and 4% on 32 |
| A host walks a snapshot once for its samples, and not eight times | The eight walks were 3.5 ms a job in that profile. A snapshot of 2M files is never sampled |
| A second thread stores the pages while the first looks up the names | A storm's p50 and p99 fell by about an eighth in two of three runs. In two of three runs a lone job on two cores was 3 to 5% faster for 10 to 14% more of the daemon's CPU time, so a busy machine does without it. That condition was added after the measurement |

What failed:

- **Populating a whole small subtree at the first read, for a job that has read others whole.** The job's own requests fell from 135 to 113. But such a subtree often holds several packages, so it stored 1,153 files for 1,040, and the total stayed at 266.
  Populating only the directory of that read saved 7% of the requests, which did not repay another rule.
- **FUSE over io_uring** was not measured: its module parameter is off here, as it is by default. One core against two bounds its gain at about a fifth of a job's time.
- [An EROFS image](erofs-base.md) takes the job to between 21 and 31 ms, and costs a host 27 CPU-seconds for each base.

## Results

An idle 32-core VM ran `tine bench storm --files 500000 --jobs 400 --duration 10s --seed 7` on six job hosts, alternately, three times. The later build has other changes too, to hot sets, checkpoints and mounts.
A star marks a run around which the VM's processors were withheld for 15 s or more.

| | 17337e67 | These changes, with one thread | With the second thread | Target |
|---|---|---|---|---|
| Ready p50, ms | 130*, 88, 80 | 95, 92*, 90 | 81, 94*, 78 | |
| Ready p99, ms | 319*, 158, 156 | 178, 188*, 169 | 150, 181*, 154 | 100: **missed** |
| Median of the hosts' first jobs, ms | 272*, 149, 129 | 177, 184*, 153 | 150, 147*, 140 | |
| Daemons' CPU time a job, ms | 168*, 104, 91 | 92, 91*, 89 | 89, 103*, 87 | 60: **missed** |

**On one machine the storm is no faster than before, within the noise.** It has no link, so the round trips do not show. The longer wait for a reply had removed the overlap of a job with its population, and the second thread only won that back.
Both are kept for the machines of a fleet, which have no core to spare and where a job that overtakes its population adds requests. That gain is inferred from the loaded VM's counts.

## Roofline, and what stands in the way

On one idle core a job takes 54 to 63 ms: 21 of its own, and 35 to 44 in the daemon, against the earlier estimate of a floor, 32, for decoding, hashing, inodes and pages. **The handlers are within 1.4 times their limit,** and a profile of them has no avoidable part above 3 ms.

| Obstacle | Measurement |
|---|---|
| Each directory needs a request of its own, and each request two wake-ups | 261 requests, half of them the daemon's batches. The same job takes 68 to 79 ms on two cores, where each wake-up crosses to an idle virtual processor |
| The CPU target | The FUSE server alone takes 47 to 58 ms on two cores. The rest has no part above a sixth of the total |
| The p99 target | A host's first job is 1.5% of that storm, and its median of 140 to 150 ms is about the p99 |
| The fleet's p99 | Its slowest 1% ran on machines with 48% of their time withheld and 6% idle. Only less total work helps there |
| 15 round trips | One for each package that the host lacks. Only having the trunk removes them, which [following](following.md) does when a host is idle |

The one design that measured well below this without the trunk's data on the host is [the lazy image](erofs-base.md), at 41 to 59 ms against 77 to 83. It still needs a plan of the whole tree.
