# Profiles

## Problem and roofline

A real tool finds its files one miss at a time, although an earlier job found the same ones. Three recorded runs:

| Run | Reads | Lookups | Missing names | Listings |
|---|---|---|---|---|
| `make` of up to three objects of Linux 6.1 | 800 | 3,748 | 1,600 | 1,497 |
| `pytest` of one sympy module | 452 | 504 | 658 | 51 |
| `tsc --noCheck` of effect | 277 | 298 | 88 | 0 |

A profile has to hold listings and missing names as well as files. The `make` run takes 18 ms in a local directory and about 100 ms in a
second fork, which is the floor for any profile. On a cold host it sends 5,200 FUSE requests and uses 1 s of CPU, so four cores cannot
finish it in under 250 ms. In a fresh storm of 167 jobs a second, the 50 jobs that decide the p99 arrive in the first 300 ms, before any job
has finished. A p99 of 150 ms in that state is therefore out of reach for anything that learns.

## Options

Only the last of each row was built; the others were rejected by estimate.

| Question | Options |
|---|---|
| How to see accesses | fanotify on each overlay sees cached opens too, but no `stat` and no missing name, and costs every open. FUSE requests are free and carry the mount's tag, but show only misses |
| Which kind of job is this | A label needs configuration. The first misses need none |
| Where to match | Sending every profile to every host would cost a coordinator about 1 GB/s in a generated storm on 600 hosts. Matching at the coordinator costs one round trip |
| How to know that a prediction was right | The kernel hides the use of what was loaded. Two late accesses are withheld, and the job's miss of one is the evidence |
| How to fill the caches | Storing exact pages would omit the files that the predictor had populated for the recorded job, which were never misses. Repeating the misses through the lower mount triggers the same population |

## One job on a cold host

One process with the real FUSE mount, overlay, disk cache, predictor and profile code. The link is simulated: 2 ms and 90 MB/s. The tree has
150,000 generated and 32,000 real files. Medians [range] of three alternating runs on a shared 32-core VM at a load of about 5. CPU is job plus daemon.

| ms / CPU ms / MB fetched | `make` | `pytest` | `tsc` |
|---|---|---|---|
| No profiles | 978 [871-1,057] / 1,053 / 21.7 | 214 [204-235] / 241 / 6.3 | 62 [56-71] / 83 / 1.2 |
| Recording only | 967 [953-973] / 1,054 / 21.7 | 218 [213-243] / 238 / 6.3 | 63 [59-63] / 79 / 1.2 |
| The profile of the same run | 454 [443-546] / 1,541 / 23.0 | 110 [106-122] / 231 / 6.4 | 41 [39-79] / 102 / 1.2 |
| After two runs, so with missing names | 449 [444-540] / 1,450 / 23.9 | 101 [99-103] / 231 / 6.4 | 40 [38-42] / 91 / 1.2 |
| The same with six tasks in place of three | 491 [471-501] / 1,962 / 29.4 | 109 [103-116] / 256 / 6.4 | 41 [36-49] / 113 / 1.2 |
| A wrong profile | 1,044 [990-1,228] / 1,264 / 35.6 | 117 [113-125] / 324 / 7.8 | 114 [106-125] / 378 / 9.0 |

The wrong profile begins with the job's first 12 accesses and goes on as a networkx test of 13 MB. It costs 50 to 70 ms, 200 to 300 ms of CPU and 8 to 14 MB.
For the sympy run that profile is not wrong but stale: it overlaps the job, keeps most of the gain, and costs 90 ms of CPU and 1.4 MB more than the exact one.

## Storms on one machine

Five or eight job hosts and 150 or 240 jobs in 10 s. The machine's load was 10 to 145, and one variant's p99 differed severalfold between runs, so the
times show neither a gain nor a loss. In most pairs the run with profiles was the slower one. No run shows a gain from common accesses by themselves.
The counts repeat:

| Five hosts, 150 jobs, two runs | Files put into the page cache | Prefetched | Calls to the coordinator |
|---|---|---|---|
| Generated, without | 114,000 | 128 to 129 MB | |
| Generated, with | 123,000 | 139 MB | 4,000 to 4,800 |
| Recorded, without | 43,000 to 45,000 | 115 to 116 MB | |
| Recorded, with | 54,000 to 58,000 | 156 to 159 MB | 1,300 to 1,700 |

Reporting and preloading were 2.4% of the workers' CPU samples in the generated storm.

On a moving trunk, before snapshots shared directories, one run each at a load of 130 to 156 gave a ready p50 / p99 of 77 / 1,344 ms without profiles,
61 / 1,288 ms with them, and 42 / 725 ms with them but without common accesses.

**False confirmations.** At first, reaching a profile's last quarter was enough to confirm it. Generated jobs did that by chance, every host loaded
the result, and the storm stored 24% more files. A confirmation now needs two thirds of the job to have been predicted. Neither run above has one.

## Common accesses, deleted

A host used to load the union of a workspace's confirmed profiles from its second mount on. No run above shows a gain from that, and recorded
storms with it stored 10 to 14% more files than with profiles alone. [Hot sets](hot-sets.md) are a later attempt, which loads before the first job.

## Jobs that never repeat

Each generated job made about 30 calls to the coordinator, and one match in eight was still loaded. Now the coordinator samples: after 32 jobs that nothing predicted,
15 jobs in 16 make one call. The others are matched without loading anything, so they miss all that they use, which is exact evidence for a confirmation.

| Generated workload | Calls a job | Wrongly loaded | Daemon's CPU time |
|---|---|---|---|
| Before: five hosts, 150 jobs | 27 to 32 | 9 to 10 MB | |
| Two hosts, 100 jobs, of which a third precede the sampling | 10 to 12 | 0.3 to 1.2 MB | 2 to 4% more than [without profiles](host-cpu.md#result) |
| 50 hosts on separate machines, fresh, 5,000 jobs and their read-back | 3.3 | 28 MB | |

The same fleet made 69,000 calls and loaded 527 MB in a wiped storm, whose first jobs take seconds. A local storm with 400 ms of store latency and a log of
the coordinator's decisions led to three changes:

- A job was judged only at its end, so every job of the first seconds was admitted. It is now also judged at 64 unpredicted misses.
- A job that waited for the store counted as idle, and could confirm a profile that was as incomplete. A job is no longer idle while its host has a pending request.
- A match with an evicted profile counted as a confirmation, which ended the sampling.

In two such storms of 300 jobs, sampling now begins after about 120 and never ends. The fleet was not measured again for this entry.
A recorded storm of 200 jobs confirms a profile within a second, and never begins to sample.

In two pairs of recorded storms (four hosts, 160 jobs, load 80 to 95), profiles took the ready p99 from 1,765 to 1,154 ms and from 1,152 to 1,172 ms, for 7 and 15% more CPU time.
