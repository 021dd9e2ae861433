# Where the time of the main job goes

## The question for separate machines

The fresh storm on 600 daemons has a ready p99 of 3 s, and that tail was never profiled. One machine holds about 40 daemons, where hot owners,
a shared store and a shared leader do not show. What do the slowest jobs wait for at full size: their own host's processors, its link, another host, or the servers?

## Method

200 machines with two cores ran three host daemons each. There were five servers, four MinIO nodes and one importer, with eight cores each. All hosts and mounts were real.
The machines are virtual, with processors that differ by up to 2x and are shared with other tenants. The round trip is 2 ms, and a machine's link carries about 90 MB/s through
a tunnel that uses its own cores. The snapshot is 2M generated files and 83,740 real ones. Settings are the defaults, but for a cache of 6 GiB, a headroom of 512 MiB and no BPF.

`scripts/fleet` ran the series, and `tine bench breakdown` wrote the tables. A job's thread reports its own time on a processor and in the run queue, and the rest of its reading
is a wait for the daemon or the disk. Each machine is sampled four times a second. The tunnel and the machine's agent are listed as "other".

## Before the speed work

The commit is ef2282c6, which has the read path of e982b66b. Each storm ran once, in the order of the table.

The recorded jobs are `recordings-toolchain`: 15 runs of `make` in Linux and 30 of `go list`. **That set is heavier than I intended.** The `go` runs execute the compiler from inside the tree,
and a recording reads every file whole, so the mean job has 5,745 accesses and 36 MB, where earlier fleet runs had 1,000 files and 9 MB. All 45 together touch 6,011 files, 141 MB and 2,079 directories.
I kept it as the hard case, and recorded a lighter set for the comparison with earlier runs.

| 5,000 jobs in 30 s | Ready p50 / p99 / slowest, s | Limit for p99 | Daemons' CPU time a job | Bytes from peers, for each daemon |
|---|---|---|---|---|
| Fresh, recorded, after an import of 80 s | 1.27 / **23.8** / 42.3 | About 0.4 s warm, 1.2 s cold | 853 ms | 150 MB |
| Generated, on those hosts | 0.29 / **1.65** / 4.95 | About 0.2 s | 384 ms | 16 MB |
| Wiped, recorded | 1.60 / **19.9** / 42.9 | About 1.3 s | 704 ms | 143 MB |
| Recorded again with a new owner, 3,333 in 20 s | 0.58 / **13.2** / three timeouts at 60 | As fresh | 721 ms | 39 MB |

**How the limit is counted.** No design can remove the job's own thread, which computed for 124 ms at the median and 383 ms at p99 (39 and 114 ms for a generated job), or a fork's
commit of about 10 ms. That is the warm limit. A cold host must also receive, decode and hash the job's bytes. I estimate that for the heaviest jobs, of about 65 MB, at 20 MB compressed or 0.25 s on the link,
and 0.5 s on one of these cores. A generated job needs about 24 serial round trips and 2.8 MB, or 85 ms. A wiped storm adds about 0.1 s for the store's first bytes.
So the fresh storm was 20 times its limit, and the generated one 8 times.

### The fresh storm

| Phase | Requests | One request, ms: p50 / p90 / p99 / slowest | A host's slowest, ms: half / 90% / last | Hosts finished at, ms: half / 90% / last |
|---|---|---|---|---|
| fork | 5000 | 79 / 368 / 839 / 1711 | 255 / 713 / 1711 | 27731 / 29620 / 30439 |
| ready | 5000 | 1266 / 11167 / 23794 / 42337 | 8262 / 19650 / 42337 | 28302 / 30250 / 46344 |
| checkpoint | 5000 | 101 / 556 / 2284 / 8643 | 406 / 1491 / 8643 | 28404 / 30328 / 48962 |
| unmount | 5000 | 182 / 721 / 1552 / 4340 | 512 / 1198 / 4340 | 28507 / 30577 / 49318 |

| Jobs | Mean time to ready, ms | In the fork | Computing | Waiting for a processor | Waiting for the daemon or the disk | A host's first | Arrived in the first 5 s | Machines |
|---|---|---|---|---|---|---|---|---|
| fastest 90% | 2488 | 5% | 6% | 11% | 78% | 11% | 13% | 200 |
| next 9% | 15443 | 2% | 2% | 6% | 90% | 24% | 38% | 90 |
| slowest 1% | 27488 | 1% | 1% | 5% | 93% | 36% | 58% | 19 |

| Machines | Computing | Of which | Withheld by the hypervisor | Waiting for the disk | Idle | Disk busy | Sent; received, MB/s |
|---|---|---|---|---|---|---|---|
| host, whole run | 43% | tine host 26%, tine bench 7%, other 5% and 5% | 13% | 1% | 43% | 2% | 9.6; 9.5 |
| importer, whole run | 4% | tine host 1%, other 1%, kernel 1%, tine bench 0% | 8% | 0% | 88% | 0% | 0.0; 0.0 |
| server, whole run | 22% | tine server 14%, other 4% and 3%, kernel 3% | 10% | 1% | 67% | 14% | 1.1; 1.7 |
| store, whole run | 16% | minio 10%, other 3% and 2%, kernel 2% | 11% | 1% | 72% | 14% | 8.2; 6.4 |
| host, during the fastest 90% | 79% | tine host 47%, tine bench 15%, other 8% and 7% | 13% | 2% | 6% | 2% | 17.7; 22.0 |
| host, during the next 9% | 78% | tine host 47%, tine bench 14%, other 8% and 7% | 17% | 2% | 4% | 3% | 16.5; 19.5 |
| host, during the slowest 1% | 75% | tine host 46%, tine bench 14%, other 8% and 7% | 21% | 2% | 2% | 3% | 8.3; 16.5 |

Arrivals end at 30 s, so a host that finishes near 30,000 ms had no queue. The long tail is the 16 s from the 90% to the last host.
"Whole run" includes that tail, in which most machines were idle.

### Why the last ones were last

**The machines were busy, so each needs less to do.** While any job ran, its machine was 2 to 6% idle, and the daemons had three times the CPU time of the jobs. The disk was 2% busy.
The servers and the store were two thirds idle, and the store sent 281 MB in all.

| Cause | Measurement |
|---|---|
| Speculation | Of the 162 MB that a daemon fetched in the whole step, 136 were prefetched. It stored 14,850 files in the kernel and made 41,000 inodes, where all recordings together read 6,011 files and look up 13,000 names |
| A queue from the first seconds | 58% of the slowest 1% arrived in the first 5 s, and only 36% were a host's first job. The others shared two cores with those |
| More work on some machines | Only 128 of the 600 daemons own blocks. Over half of the machines served nothing, and the top tenth served 1.4 to 2 GB each |
| Slower machines | The slowest 1% were on 19 machines, which lost 21% of their time to the hypervisor, against 13% for the fastest 90%. In the generated storm they were on **five** machines, which lost 37% |
| Caches for each owner | With warm disks and a new owner, p99 was still 13 s |

The import took 80 s, against 36 s in an earlier run. Its machine computed for 56% of the time, and the hypervisor withheld another 33%.

**My wrong guess** was that the hot owners' links made the tail. Their machines sent 45 to 65 MB/s, but the machines of the slowest jobs sent only half as much as the others.

## The second question

Hot sets, cells, leaner population and bundles were each tuned on one machine. Do their gains hold on 600 daemons, where every hint reaches every host and the machines have no spare CPU time?
And do bundles carry 2,500 checkpoints a second when the servers and the store have machines of their own?

## After the first versions of hot sets, cells and bundles

The new build is 94dca0eb with the commits up to 248e4f13, 0830bafd and 65a70d44 that followed it. The old build is ef2282c6. Both ran **once** on the same machines, the new one first.
The round trip was 3 ms. The recorded jobs are the lighter set: the same 15 runs of `make`, and 30 of `go list` that each read 1,000 files and about 8 MB.

| Ready p50 / p99, s; the daemons' CPU time a job | Old | New |
|---|---|---|
| Import | 49 s | 65 s |
| Fresh, recorded, 5,000 in 30 s | 0.30 / 15.4; 560 ms | 0.18 / **9.8**; 703 ms |
| Generated, 3,333 in 20 s | 0.34 / 1.77; 436 ms | 0.33 / **3.53**; 762 ms |
| Wiped, recorded | Not run | 0.24 / 14.0; 641 ms |

**The new build used more CPU time than the old one, and the generated storm got worse.** On one machine with spare cores each change had gained. Here the background work took the cores of the jobs:

- Following went on during the storms. A daemon read 119 MB from its peers in the fresh storm and 65 MB in the generated one, against 95 and 12 before, and served as much.
- Unpredictable jobs taught the hot set. In the generated step each daemon loaded 44 MB of it, for 5.5 jobs of 4 MB.
- A daemon sent 1,280 peer requests in that step, with 470 redirects, against 340 and none.

**2,500 checkpoints a second failed.** 6,000 real mounts saved 1,050 a second, with a p50 of 16 s, and 5,070 of 62,500 timed out. A real pack averaged 57 KB, where the simulated hosts send 20.
The servers' links were the limit, and unevenly: they received 85, 36, 45, 115 and 111 MB/s at their peaks, while a third of their CPU time was idle. Three copies of 57 KB at that rate are
428 MB/s, or 86 MB/s for each of five servers, so even a perfect spread is at the limit of these links. Almost no call was rejected at once.

## The third question

Following and hot sets now yield to jobs, packs are smaller, and staged copies are spread over all servers. Is the generated storm back at its old figure or better,
what remains of the fresh storm's tail, and at which rate of real checkpoints do the servers' links fill?

## After the background work yields

The new build is 7b889e23, and the old one ef2282c6. Both ran **once**, on the same machines, which were not those of the earlier runs; the new one ran first. The recordings are the lighter set. No result was wrong, and no job failed.

| Ready p50 / p99, s; the daemons' CPU time a job | Old | New | Limit for p99 |
|---|---|---|---|
| Import | 42 s | 50 s | About 25 s for 2.2 GB on one link |
| Fresh, recorded, 5,000 in 30 s | 0.22 / 9.99; 538 ms | 0.12 / **4.95**; 411 ms | About 0.6 s |
| Generated, 3,333 in 20 s | 0.31 / 1.98; 431 ms | 0.25 / **1.89**; 366 ms | About 0.2 s |
| Wiped, recorded | Not run | 0.16 / **10.2**; 511 ms | About 0.7 s |
| The wiped storm's jobs again, 3,333 in 20 s | Not run | 0.10 / **0.54**; 216 ms | About 0.17 s |

The warm limit is a job's own thread at p99, which was 152 ms in the last row, and a fork. The cold one is that thread in a cold job, 426 ms, plus the fork, 3 MB on the link and their decoding.
The last row's hot set was learned from the measured jobs themselves, so it is a bound for a known trunk and no measurement of one.

**The fresh storm halved, and is still eight times its limit. The generated p99 did not change.** The old build's own p99 was 15.4 s on the previous machines and 10.0 s on these, so only ratios within one run mean anything.

### The fresh storm

| Phase | Requests | One request, ms: p50 / p90 / p99 / slowest | A host's slowest, ms: half / 90% / last | Hosts finished at, ms: half / 90% / last |
|---|---|---|---|---|
| fork | 5000 | 23 / 73 / 269 / 1388 | 62 / 183 / 1388 | 27709 / 29606 / 30015 |
| ready | 5000 | 122 / 1102 / 4947 / 19271 | 1068 / 3998 / 19271 | 27793 / 29673 / 30299 |
| checkpoint | 5000 | 32 / 76 / 283 / 1270 | 69 / 204 / 1270 | 27830 / 29710 / 30430 |
| unmount | 5000 | 40 / 92 / 297 / 1076 | 82 / 193 / 1076 | 27874 / 29751 / 30568 |

| Jobs | Mean time to ready, ms | In the fork | Computing | Waiting for a processor | Waiting for the daemon or the disk | A host's first | Arrived in the first 5 s | Machines |
|---|---|---|---|---|---|---|---|---|
| fastest 90% | 181 | 17% | 31% | 13% | 39% | 8% | 10% | 200 |
| next 9% | 2093 | 5% | 10% | 14% | 71% | 47% | 70% | 147 |
| slowest 1% | 8057 | 2% | 6% | 16% | 76% | 40% | 48% | 22 |

| Machines | Computing | Of which | Withheld by the hypervisor | Waiting for the disk | Idle | Disk busy | Sent; received, MB/s |
|---|---|---|---|---|---|---|---|
| host, whole run | 30% | tine host 17%, tine bench 5%, other 3% and 3% | 8% | 1% | 62% | 1% | 3.5; 3.4 |
| server, whole run | 23% | tine server 14%, other 4% and 4%, kernel 3% | 15% | 1% | 60% | 23% | 2.0; 2.8 |
| store, whole run | 3% | other 1%, minio 1%, kernel 1%, other 1% | 3% | 0% | 94% | 0% | 2.7; 2.7 |
| host, during the fastest 90% | 56% | tine host 30%, tine bench 16%, other 5% and 5% | 9% | 2% | 33% | 3% | 5.7; 9.1 |
| host, during the next 9% | 70% | tine host 41%, tine bench 16%, other 7% and 6% | 18% | 2% | 10% | 3% | 8.0; 14.6 |
| host, during the slowest 1% | 61% | tine host 37%, tine bench 17%, other 6%, kernel 5% | 33% | 1% | 5% | 5% | 2.9; 9.6 |

Every host now finishes with the arrivals: the tail of the run is 0.6 s, against 6 s with the old build. The slow jobs remain those of the first seconds: two thirds of the slower tenth arrived within 5 s.

### What stands in the way

| Obstacle | Measurement |
|---|---|
| Filling each host's kernel costs more CPU time than the machines have in the first seconds | A daemon used 3.4 s in the storm, and three share two cores. During the slower tenth of the jobs their machines were 5 to 10% idle. In profiles of six daemons, over the first 10 s, preloading had 33% of the samples and FUSE handlers 24%. Across both, system calls had 43% and zstd 11%, so no one function is left to remove |
| Slow machines | The hypervisor withheld 33% of the time during the slowest 1% of the fresh storm, and 48% in the generated one, whose slowest 1% were on 11 machines. The benchmark places jobs at random, and no job can leave its host |
| A generated job's serial waits | 69% of a typical one is spent waiting for the daemon, while its machine is a third idle. That is round trips, and not CPU time |
| The wiped storm | Its slowest 1% waited for a processor for 35% of their time. The daemons sent 952,000 peer requests, against 377,000 in the fresh storm. The store sent 2.4 GB, each byte about once |

The first row is the case for a filesystem image in the kernel, which needs no daemon for a cold read. It has not been built.

### Checkpoints

| Real mounts | Offered a second, and for how long | p50 / p99, ms | A bare commit | Failed |
|---|---|---|---|---|
| 4,200 | 1,000 for 20 s | 80 / 561 | 32 / 431 | None |
| 6,000 | 2,500 for 25 s | 530 / 1,922 | 400 / 967 | 2 of 62,500, rejected as overloaded |

The collapse is gone: 90% of the hosts had finished 1 s after the last arrival, and the hosts sent 154 PUTs. The latency is far from its target of 100 ms, and **a bare commit is three quarters of it**.
Over their busiest 10 s the servers received 131, 77, 133, 158 and 146 MB/s and were 23 to 39% idle. My reading is that the log's messages queue behind packs on full links; that was not shown.
Following also ran in both steps, with 30 and 46 GB between the hosts, because no job was reading.

## The fourth question

No run has had collection, a fault or more than 25 s at 2,500 real checkpoints a second. Does staging grow over minutes, what does collection cost, and what do callers see when a follower,
the leader or a store node dies at that rate? The answer depends on the servers' and the store's own links and disks, and not on the number of hosts, so 40 host machines with one daemon each are enough.

## Checkpoints with collection, and with faults

The build is 17337e67. Five servers had eight cores, four MinIO nodes had four, and 40 hosts had four. All mounts were real, on the 2M-file trunk, with working sets of 200 files. Each row ran once.

| Offered a second | p50 / p99 / slowest, ms | A bare commit, p50 / p99 | Failed |
|---|---|---|---|
| 250 for 15 s | 30 / 144 / 394 | 11 / 36 | None |
| 2,500 for 90 s, keeping the last 3, with `tine gc` in half of the time | 891 outside the collections, and 1,610 in them | 61 / 1,100 | **54,766 of 225,000**, all but one rejected at once as overloaded |
| 1,500 for 60 s, while a follower, a store node and the leader were killed in turn, and the next leader was paused | 60 / 1,345 / 2,419 | Not run | None of 90,000 |

**The run of 25 s had hidden the limit, which is bytes.** Over 90 s the mean pack was 67 KB, and the cluster saved 1,980 a second. Each server received 100 to 165 MB/s, or 320 KB for each checkpoint:
three copies, the read-back of the bundle, and the leader's collection. Each MinIO node sent and received 80 to 120 MB/s. Both are the limits of these links, while the followers' processors were half idle and their disks 35% busy.
At 67 KB no protocol with three copies reaches 2,500 a second here with room to spare, so the pack must shrink.

The leader used 5.7 of its 8 cores while it collected. It traced 655,000 nodes for 183,000 checkpoints, and one requested cycle took 101 s, because its store requests waited behind the bundles.

## The fifth question

Every comparison so far was one run against one, and three starting states have never run. On 600 daemons, what is the fresh storm's ratio to e982b66b itself over three alternations, now that a job's own part of the hot set
comes first? What do a known trunk, a moving trunk, a paused tenth and 5,000 jobs in 3 s cost? And on 40 hosts again: do packs of deltas carry 2,500 checkpoints a second for ten minutes?

## Three alternations against e982b66b

The new build is f776d65b. The machines are as in "Method", with four cores for each store node, and the recordings are the lighter set. The builds ran in turn on the same machines, the new one first, with a new cluster and a new seed for each pair.
One binary generated the load for both. No result was wrong, and no job of these six storms failed.

| Fresh, recorded, 5,000 in 30 s | e982b66b | New | Ratio |
|---|---|---|---|
| Ready p99, s | 7.71, 7.95, 7.47 | **2.27, 1.64, 2.11** | 0.29, 0.21, 0.28; the target of 0.2 is missed |
| Ready p50, ms | 238, 215, 289 | 144, 137, 169 | 0.6 |
| The slowest job, s | 18.5, 13.8, 13.4 | 8.5, 3.3, 5.6 | |
| The daemons' CPU time a job, ms | 477, 486, 479 | 310, 276, 289 | 0.6 |
| Bytes from peers, GB | 54, 63, 69 | 15, 16, 18 | 0.26 |
| Import, s | 36.5, 36.0, 34.2 | 46.0, 35.8, 46.3 | 1.26, 0.99, 1.35; the limit of 1.25 is missed twice |

The limit for p99 is still about 0.6 s, so the storm is three to four times its limit, against thirteen before. The other states ran **once**, and only the first with both builds.

| State | Jobs | Ready p50 / p99 / slowest, ms | Target for p99 |
|---|---|---|---|
| Generated, after the first fresh storm | 3,333 in 20 s | 202 / **661** / 1,120, against 289 / 1,120 / 2,130 | A quarter of the old: missed, at 0.59 |
| The same with a tenth of the machines paused for 10 s; their own jobs are left out | 2,988 in 20 s | 216 / 757 / 1,170 | The slowest at most 300 ms more: met, though with another seed and cluster |
| Wiped, with half of the recordings | 5,000 in 30 s | 148 / **6,590** / 8,820 | 1,000: missed |
| Known trunk, with the other half | 3,333 in 20 s | 125 / **384** / 1,060 | 250: missed |
| Moving trunk, after 15 s of the first half | 3,333 in 20 s | 116 / **384** / 750 | 250: missed |
| Warm hosts, recorded | 5,000 in 3 s | 1,320 / 3,340 / 3,940; the fork alone 1,240 / **3,200** | A fork in 250: missed. Four checkpoints were rejected as overloaded |

The known trunk's hosts were warm 7.1 s after their start at the median, and 13.3 s for the last. That took 1.7 s of CPU time and 27 MB on each. Its hot set came from the wiped storm, on the same commit.
The moving trunk's hosts had run all recordings in a fresh storm, so their disk caches held those files. In the wiped and the known state the store sent 2.4 GB, each byte about once. A wiped generated storm was not run.

### The worst of the three fresh storms

| Phase | Requests | One request, ms: p50 / p90 / p99 / slowest | A host's slowest, ms: half / 90% / last | Hosts finished at, ms: half / 90% / last |
|---|---|---|---|---|
| fork | 5000 | 37 / 92 / 386 / 913 | 97 / 365 / 913 | 27906 / 29721 / 30077 |
| ready | 5000 | 144 / 565 / 2269 / 8527 | 639 / 1943 / 8527 | 27973 / 29826 / 30399 |
| checkpoint | 5000 | 48 / 97 / 398 / 567 | 99 / 379 / 567 | 28002 / 29866 / 30447 |
| unmount | 5000 | 70 / 151 / 419 / 987 | 158 / 314 / 987 | 28041 / 29923 / 30508 |

| Jobs | Mean time to ready, ms | In the fork | Computing | Waiting for a processor | Waiting for the daemon or the disk | A host's first | Arrived in the first 5 s | Their machines: idle; withheld |
|---|---|---|---|---|---|---|---|---|
| fastest 90% | 161 | 30% | 37% | 10% | 23% | 7% | 9% | 47%; 8% |
| next 9% | 1112 | 8% | 13% | 14% | 65% | 58% | 82% | 14%; 10% |
| slowest 1% | 3442 | 4% | 6% | 13% | 76% | 50% | 92% | 6%; 20% |

### What stands in the way now

| Obstacle | Measurement |
|---|---|
| The first five seconds of a cold host | 92 to 98% of the slowest 1% arrived then. In the worst storm their machines were 6% idle, and the daemons had 45% of their time. An image in the kernel [costs more than it saves there](erofs-base.md) |
| A leader on a starved machine | The hypervisor withheld 3 to 4.5 of the leader's 8 cores in the second new cluster, while a follower lost under 1. The leader kept its office. A fork's median was 37 to 58 ms, against 23 on other machines, and it is a quarter to two fifths of a typical job |
| The leader's throughput there | With 5,000 jobs in 3 s, 91% of a job's time was its fork, and the hosts were half idle. The leader got 2.3 to 3.8 cores and completed 770 forks a second, beside the jobs' checkpoints and the two commits of each unmount. e982b66b had a fork p99 of 1,149 ms on other machines, and was not run on these, so a regression is not excluded |
| The wiped storm's start | All of its slowest 1% arrived in the first 5 s, and waited for a processor for 30% of their time. The daemons sent 740,000 peer requests |
| A known or moving trunk | The daemon is only 19 to 33% of the slowest jobs' time. The rest is the fork, the job's own thread, and its wait for one of two shared cores |

## Ten minutes of checkpoints as deltas

The build is ff9b21b5, on new machines of the same sizes as in "Checkpoints with collection". All mounts were real, and each row ran once. Collection ran on its default schedule, and the workspaces kept their last three checkpoints.

| Offered a second | p50 / p99, ms | A bare commit | Failed |
|---|---|---|---|
| 250 for 15 s, on 600 mounts | 31 / 103 | 15 / 82 | None |
| **2,500 for 600 s**, on 6,000 mounts | **81 / 485** | 57 / 353 | 1 of 1,500,000, rejected as overloaded |

The rate holds, and the target of 100 ms for p99 is missed. Staging stayed between 2,100 and 3,800 packs. The mean pack was 5 KB, and a server received 18 MB/s, against 100 to 165 before.
The servers sent 82,000 store requests, or 0.055 for each checkpoint; the hosts' own are not in that count. All 6,000 heads were read back.

**The commit is now seven tenths of a checkpoint.** The limit is about 8 ms, for three round trips and two flushes. The servers computed for 41% of the time and the hypervisor withheld 14%; in one sample the leader had 4.4 cores and lost 2.2.
The last two minutes had a p99 of 180 ms and the others 395 to 740, and I did not find why. **Collection fell behind:** it freed 806,000 of the first 1,460,000 checkpoints, in cycles of minutes, and 660,000 were retained or waiting.
So its 5,000 a second beside 2,500 new ones, which one process with a store in memory had shown, does not hold here. The store had 9.6 GB of packs then, of which 2.5 were the trunk's.

| Fault at 2,500 a second, on 3,000 mounts | The slowest call, ms | Failed | Target |
|---|---|---|---|
| A follower is killed | 939 | None | 1,000: met |
| A store node is killed | 251 | None | 1,000: met |
| The leader is killed | 1,216 | None | 300: missed |
| The next leader is paused for 4 s | **6,941**, with a median of 4,100 | 1,071, rejected as overloaded | 600: missed |

A paused leader delayed calls for its whole pause. Another server led when it resumed; the time of that election was not recorded. The build before the deltas had at most 2.4 s, at 1,500 a second. The server that had been killed before still had entries to apply, and won the election; such a server now campaigns last.

## The sixth question

Three rows of the checkpoint targets have never run on separate machines: Garage with fsync, goodput far past the capacity, and stored over live bytes. What are they, on 40 hosts?
Then the design target: do 1,000 daemons hold 100,000 mounts and 2,500 checkpoints a second through a storm, an outage, and the loss of servers, a store node and hosts? Does any acknowledged checkpoint go missing, and what breaks first?

## Garage, overload and space

The machines are as in "Checkpoints with collection", and each row ran once. The build is 0af299b5, and d18ce5ed for MinIO. Garage had three nodes with both kinds of fsync.

| Load | Store | p50 / p99, ms | Failed |
|---|---|---|---|
| 2,500 a second on 6,000 real mounts, for 180 s | Garage | 39 / **1,360** | 638 of 450,000 |
| The same without one machine, from which the hypervisor withheld 68% of the time | Garage | 38 / 317 | None: all 638 were on that machine |
| 2,500 a second on 6,000 real mounts, for 60 s | MinIO | 27 / 108 | None |

Garage carries the rate, where e982b66b managed under 100 a second. The servers and hosts sent it 0.09 requests for each checkpoint, the import's included; nearly half were the collector's reads.

| Offered a second, for 10 s each, by 1,000 **simulated** hosts with 100,000 mounts and packs of 5 KB, on Garage | 2,500 | 5,000 | 10,000 | 20,000 | 40,000 |
|---|---|---|---|---|---|
| Saved a second | 2,492 | 3,130 | 3,479 | 3,491 | 3,604 |

Goodput does not fall at eleven times the capacity, and no renewal failed. An accepted call then takes 8 to 9 s. MinIO gave the same 3,540, so the store is not the limit.
**The capacity is the leader's applier,** one goroutine that spends about 230 µs on a checkpoint and its share of a bundle, on these machines. In its profile a quarter is decoding rows, 30% is recording bundles and 15% is Pebble's memtable.
No single function is worth a change of the state machine. Twice the design target needs the applier's reads done ahead of it in parallel, or bundle records that do not visit each workspace.

Space was measured on one machine, since it depends on no timing and a 2M-file trunk would hide it. After 18,000 checkpoints on 50 mounts of a 2,000-file tree that kept their last three, the store had 30.0 MB for 23.6 MB of live data, or **1.27 times**.

The design target has [its own entry](thousand-daemons.md).
