# Storms on crowded machines

## Problem

On 600 daemons, three to a machine with two cores, the fresh storm had a ready p99 of 4.95 s and the wiped one 10.2 s, against 0.54 s on warm hosts.
[The breakdown](where-the-time-goes.md) said that the machines had no idle time. It did not say which jobs were slow, or what the first seconds of the wiped storm were spent on.

## What the raw samples of that run showed

I joined each job with the samples of its own machine, second by second.

| Finding | Measurement |
|---|---|
| The fresh tail is cold builds on a few slow machines | 32 of the slowest 100 jobs ran on five machines. On the four that I looked at, the hypervisor withheld a third to a half of both cores for 14 s. Their slowest jobs computed for 0.45 to 0.8 s, as only a cold `make` does, and took 8 to 14 s |
| A `make` is round trips | It lists 1,508 directories, with two requests each, and reads 731 files. With no hint it sends 4,570 FUSE requests |
| Those jobs got no help | The coordinator takes 12 of 167 jobs a second, so nine in ten had no profile. Their own misses paused the hot set |
| The pacer leaked on slow machines | It waited at most 40 ms before a batch, however long the batch took, in each of three daemons. That is read from the code |
| Bytes cost as much as requests | The tunnel alone had 12% of the machines in the first 6 s, beside 40% for the daemons. With no hint a `make` fetched 17 MB for the 5.8 that it needs, and a `go list` 14 MB for 4.5 |
| The wiped storm first waits, and then all jobs start together | No job was ready before 4.7 s. The store sent almost nothing until 1.5 s, while the hosts made 77,000 handshakes. From then until 3.5 s it was 70% idle, and the hosts' machines 25 to 60% |
| Its jobs waited for one whole pack after another | Only about 190 of the reads were ranges. All reads together took 224 s, so each of the 299 loads took over half a second |

## Less work for the same hot set

These are counts on one host that loads the hot set of 45 recordings. Each row includes those above it. The set was learned anew for several rows, and had 8,700 to 10,300 accesses.

| Change | FUSE requests | Bytes from peers |
|---|---|---|
| Before | 6,870 | 22.7 MB; 29.6 MB with another training |
| The credit for reads stays in the subtree that earned it, subdirectories share one lookup, and a listing brings its later lookups | 5,680 | 21.8 MB |
| All hot accesses of a directory are loaded in one step | 4,710 | 21.3 MB |

- **One job's evidence misled the next.** A `go list` reads what it lists. The next `make` on that host then had up to 256 listed directories fetched and stored. Its `stat` of each `Kconfig`
  counted as a read, which put about 200 unread files into the hot set, each with a frame of its own.
- **The hot set scatters a directory.** A job reports a listing at once and the files that it used later, so the two were loaded in different steps, with separate requests.
  My first fix added only the later lookups to a listing. Lookups also come before their listing, and 740 single lookups remained. With whole directories there are 4.

## Loading a job's own part at once

| Option | Verdict |
|---|---|
| Load all of the hot set once a job misses in it | [Measured earlier](hot-sets.md): the slowest job took twice as long |
| Load what follows the miss in the list | Not built. Concurrent jobs of different kinds are interleaved there |
| Load the subtree around the miss | Not built. Different tools share the directories of a large repository |
| Let the coordinator take every job | Failed earlier: its reports timed out |
| **Record which job made each access hot** | Chosen. Such a group is part of one real job, in its order, and costs three bytes where it changes |

While a job's load runs, the predictor fetches nothing in its directories. The pacer now waits for up to 40 times as long as the previous batch took.

An idle 32-core machine ran the variants side by side. Each had 12 hosts, three on each core, and the same 46 jobs in 7 s, which is twice the fleet's rate for a host. Five hosts with cores to spare owned the blocks
and took 25 jobs a second. Each peer request was delayed by 3 ms, and the coordinator took 3 jobs a second. A `sched_yield` stood in for the count of runnable threads, which covers the whole machine.
All variants had the first fix above. There were six seeds; in the first the sandbox itself lost much time to its hypervisor.

| Variant | Slowest job, s | Fifth slowest, s | Daemons' CPU time, s |
|---|---|---|---|
| Before | 8.7; 4.4; 4.0; 4.8; 4.0; 2.8 | 7.3; 3.4; 3.0; 2.8; 3.3; 1.8 | 37.4; 17.1; 19.3; 16.1; 16.9; 17.0 |
| All but groups | 8.3; 3.5; 3.7; 4.3; 4.8; 2.9 | 7.0; 3.1; 2.6; 3.2; 3.4; 1.7 | 34.9; 15.4; 17.0; 14.7; 16.1; 15.2 |
| All but the new pacer | 8.8; 3.7; 3.8; 4.3; 3.6; 1.9 | 6.4; 3.5; 2.6; 2.7; 2.4; 1.2 | 35.0; 16.0; 17.0; 14.7; 16.1; 15.0 |
| **All** | 8.8; 3.7; 3.2; 3.6; 3.5; 2.9 | 6.7; 2.9; 2.3; 3.3; 2.5; 1.5 | 34.3; 15.2; 16.1; 14.3; 15.4; 15.1 |

- **Together they take 8 to 17% off the CPU time, and 13 to 24% off the slowest job for four of six seeds.** For the other two it did not change. That is far less than the halving that I expected.
- Groups by themselves save 3 to 17% of the bytes and up to 11% of the requests. The new pacer's own effect is within the noise.
- One core cannot show the other purpose of groups, which is to use a second core and to overlap the round trips to peers.
- Groups are not exact. A `go list` that reads 10 MB matched 21 MB, because the jobs that made its shared packages hot each added packages of their own. All of that is hot, and later jobs use it.

## The wiped storm

Two changes aimed at the chain of loads:

- **A majority for a claim.** A load that jobs wait for first asked all owners, and waited for the last reply for up to four hedge delays. A majority includes an owner that any earlier claim has reached.
- **Pieces.** From the third miss on, the loader read only the aligned MiB around a miss, with no claim, until one read took over 300 ms. The commit "Read aligned pieces of a large snapshot's packs while the store is fast" has it, and "Load whole packs again" removes it.

`TestWipedStorm` ran with 32 hosts, 424 MB in about 50 packs and the MinIO model, with one run for each seed. It has no CPU time, so slow links stand in for busy machines. The first two rows have 60 jobs on two projects.

| p99, s, by seed | Before | A majority | And pieces |
|---|---|---|---|
| All links 25 MB/s | 3.31; 2.91; 2.48 | 3.02; 2.76; 2.38 | 2.69; 2.81; 2.40 |
| An eighth of the hosts at 15 MB/s and 100 ms late | 3.98; 3.54; 4.84 | 4.04; 3.80; 4.82 | 4.07; 3.46; 4.41 |
| 120 generated jobs | 2.79; 2.86 | Not run | 2.98; 3.07 |
| A staggered restart on the small store: bytes read, times those stored | 1.16; 1.09; 1.12 | 1.11; 1.12; 1.12 | 1.15; 1.37 |

**The majority gains 4 to 9% where all hosts are slow, and nothing otherwise. It stays.** Pieces gain about 4% more on average, cost the generated storm 7%, and are read twice by loaders that disagree after a restart, so they went.
I had expected over a second. The simulated jobs ask for most pieces of their packs at once, so this may understate the gain for a real tool that walks from one to the next.

Two further changes only remove work, and were not timed. A busy machine fetches a snapshot's large directories at an eighth of the rate. And a host no longer walks a snapshot to see whether it can be fetched whole,
if its large directories already show that it cannot.

## What stands in the way

**No part of a cold host's work is large any more.** In a profile of three daemons on one core, preloading had 29%, of which decoding was 6, listings 7 and storing pages 3. The FUSE handlers had 15%, resolving and fetching
the loads 8%, the API's calls 7%, the reports 5%, the Go scheduler 7% and the peers' connections 5%. The kernel needs two requests for a listing and one for a missing name, and has no way to be told either.

A host needs about 1.2 s of a fast core for its first four jobs. A machine with three daemons and half of two slower cores cannot supply that within 2 s, in any order. A p99 leaves out 50 jobs,
and a tenth of the machines get that many in 3 s. So the fresh storm needs lead time, as a known trunk has, or jobs that avoid slow machines, as a gateway's do.

Not built:

- Telling the next role in a request that an owner is paused. The figures in [cells.md](cells.md) still hold.
- Holding back the fetch of a whole small snapshot on a busy machine. The generated storm on one machine depends on it, and that machine is busy too.
- One measure of idleness. The pacer needs the present moment, since its own batch fills a core. Following needs an average, since it must not start in the gap between two jobs.
- Entering missing names as whiteouts, many in one request. It would save an eighth of a hot set's requests, but the daemon's own readers of the lower filesystem would see them.
- Fewer handshakes. An owner makes over 700 at a restart, and a host with a job needs most owners within a second anyway.
