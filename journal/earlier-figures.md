# Figures from earlier commits

The manual has only figures of the current code. These were measured during development, most of them on a shared machine.
Where a section names no commit, it is from before 7de22b2. [docs/design/benchmarks.md](../docs/design/benchmarks.md#component-benchmarks) has the commands.

## From a push to a test result

The repository is that of git, with 83,000 commits. Each of three merges, of one C file, was pushed as a pull request on its built parent.
A job runs `make -j4 CFLAGS=-O0` and `t0002-gitfile.sh`. The cluster had the embedded store, and jobs ran on another host daemon than the builder and the follower.
The rows ran in turn on a 32-core AMD EPYC VM, at a load average of 41 to 101. The remote and the archive were local files, so no row includes a network.

| Seconds from the push, for the three merges | Until the build starts | Until the test's result | Files compiled |
|---|---|---|---|
| `tine run built --advance`, with the follower's interval of 2 s | 1.6, 1.8, 1.7 | 5.3, 4.9, 4.7 | 2, 1, 1 |
| A later job of that commit on that host, from its start | 0.07, 0.11, 0.08 | 3.2, 2.6, 3.5 | 2, 1, 1 |
| A clone of depth 2, a cache archive of 31 MB, and mtimes set so that make reuses it | 3.1, 7.9, 6.1 | 5.7, 11.0, 8.8 | 2, 1, 1 |
| A clone of depth 1 and a clean build | 3.1, 7.7, 3.8 | 24.6, 44.5, 29.3 | 568 |

The follower's first fetch and import took 45 s. An advance reads the whole index several times, so it takes longer in a larger tree.
In a mount it also costs [a restore of the index](#git).

## Git

All are from a local cluster with the embedded store, on a shared 32-core AMD EPYC VM under heavy other load.

| `tine bench git --files 50000`, git 2.39, load average 280 | Median |
|---|---|
| Import of a small commit | 0.20 s |
| First `git status` in a fork, which examines no file and no directory | 0.10 s |
| `git status` after an edit; `git commit` | 0.17 s |
| Checkpoint after that commit | 0.11 s, 0.15 MB |
| First `git status` in a fork of that checkpoint, with one edit | 0.24 s |

The next table is for 2M files of 8 bytes in 222,000 directories, in forks that root does not own. It has the ranges of
two runs at a load average of 55 or more, over git 2.39 and 2.56. `tine bench git --files 2000000 --timeout 5m` measures most rows on a tree of 8 GB.

| 2M files | Time |
|---|---|
| First import | 50 s |
| Import of a small commit | 1.4 to 2.1 s |
| First `git status` in a fork | 1.2 to 1.7 s; 2.7 s in a host's first fork |
| Second `git status` | 0.7 to 1.2 s |
| `git status` after an edit; `git commit` | 2.6 to 5.4 s |
| Checkpoint after git has rewritten the index | 1.1 to 2.1 s, 0.13 MB |
| Restore of another index | 6 to 13 s |
| First `git status` in a fork of a checkpoint | 4 to 10 s |
| `git diff HEAD` with git 2.56 | 13 to 31 s on a host's first run, then 4 to 5 s |
| `git diff HEAD` with git 2.39, one run | 110 s on a host's first run, then 5 s |
| `git -c core.fsmonitor=false status`, one run | 60 s, before git has listed the directories |

Nearly all of each time of a few seconds goes to the index of 282 MB: git loads it for every command, and writes it whole after any change.

At 2M files a warm `git add -A` takes 8 to 13 s, `git stash` 13 to 15 s, and a rebase of two commits 12 to 21 s, at a load average of 70 to 120. That is git's own work on
its index and its walk. A host's first `git add -A` takes one to two minutes, because it lists every directory through the mount; `git add -u` and named paths list none.
With a sparse index of 1% of those files, each of these commands takes about a second or less.

## The replicated log

Three servers in one process on one disk, loopback TCP without TLS, and a synthetic state machine. The machine was a shared 32-core
AMD EPYC VM with a load average of 30 to 100.

| Measure | Result | `go test ./internal/consensus -run '^$' -bench …` |
|---|---|---|
| One client, p50 | 1.1 to 1.3 ms; one fsync took 0.3 to 0.4 ms | `'SyncFloor\|Commit'` |
| 512 clients | 23,000 to 29,000 commands/s, p99 36 to 60 ms | `Commit` |
| Read barrier | 0.14 ms for one client; 113,000/s for 512 | `ReadBarrier` |
| Leader stops / becomes unresponsive, within 30 s of an election | p50 35 / 1,750 ms, max 106 / 2,019 ms | `Failover -benchtime 40x` |
| Rejoin with 1 GiB of state at 2,500 commands/s | 1.4 s after a crash, 3 to 6 s from an empty disk | `LargeState -benchtime 1x -state-mib 1024` |

## Failover of the control service

The figures below are from a 32-core VM that was shared, at loads of 20 to 150, with all servers in one process.

| Measure | Result | Command |
|---|---|---|
| Longest publication when the leader stops | median 35 ms, worst 61 ms of 5, no error | `go test ./internal/server -run '^$' -bench Failover -benchtime 5x` |
| The same when its traffic is paused | median 581 ms, worst 604 ms | the same |

## Garbage collection

The figures below are from a 32-core VM that was shared, at loads of 20 to 150. Servers and jobs ran in one process, on a store
in memory; the benchmarks add 25 ms to each of the collector's requests. Run one with `go test ./internal/gc -run '^$' -benchtime 1x -bench NAME`.

| Measure | Result | Test or benchmark |
|---|---|---|
| 100,013 checkpoints over 150 terms | no missing object; the store ends empty | `-run 'TestSoak$' -soak-checkpoints 100000` |
| Freeing trimmed checkpoints | 3,200 to 3,221 checkpoints/s | `FreeTrimmedCheckpoints` |
| Publish p99 at 250 a second, idle / collecting, three runs | 22 / 8.5, 9.5 / 8.8, 12 / 13 ms | `PublishDuringCollection` |
| The same at 2,500 a second | 49 / 13, 33 / 56, 17 / 17 ms | the same |
| Store size over live data, 8 MB tree, `--keep-last 1` | at most 1.39 | `TestSpaceUnderKeepLast` |
| The same in a chain of 200 forks with deleted parents | at most 1.45 | `TestSpaceUnderAChainOfDeletedParents` |

The size ratio grows with the share of a tree that is stored again between two cycles. On a 0.8 MB tree with the same edits it reaches 1.7 and 2.3.

## The lower filesystem

Time in ms through a new overlay, with all packs in memory. Cold is a new FUSE mount; warm, the lower bound, is a second fork.
The figures are medians from a shared 32-core AMD EPYC VM with Linux 7.3, under heavy other load; 1 and 2 cores are `taskset` on it.

| Job | 1 core, cold / warm | 2 cores | 32 cores | Cold requests |
|---|---|---|---|---|
| Read 1,000 files in whole packages | 118 / 35 | 115 / 31 | 137 / 31 | 400 |
| Read one file in each of 1,000 directories | 298 / 53 | 386 / 42 | 615 / 46 | 3,100 |
| `stat` 1,000 files | 80 / 23 | 88 / 20 | 118 / 20 | 680 |

The first fork of a new commit sends about 20 requests for 1,000 files that an earlier fork has read.
A cold crawl with many threads is limited by the lock of the kernel's inode hash, so do not lower the boot parameter `ihash_entries`.

```sh
sudo go test ./internal/lowerfs -run '^$' -bench 'Job|LargeFile' -benchtime 5x
sudo go test ./internal/lowerfs -run '^$' -bench Crawl -benchtime 1x
sudo go test ./internal/supervisor -run '^$' -bench Pause -benchtime 15x
```

Uncached reads paused for 15 to 55 ms after a worker's death, without the daemon's own start-up, and for about 260 ms after `SIGSTOP`.

## Garage with `quickack`

| Serial requests, p50 / p90 in ms | Default | With `quickack` |
|---|---|---|
| GET of 16 KiB | 12 / 55 | 10 / 13 |
| PUT of 2 KiB | 14 / 83 | 10 / 14 |
| PUT of 16 KiB | 67 / 109 | 34 / 46 |

These are medians of three runs of `go test -run - -bench Garage ./internal/store/s3`, with three nodes on one disk of a
shared 32-core AMD EPYC VM.

## Simulated storms

5,000 jobs arrive within 30 s, and each reads 1 MiB of packages in turn from a snapshot of 2.2 GB in 267 packs. The cache, the routing, the
limit on store requests and TLS are real. Hosts, network (2 ms, 90 MB/s) and store are simulated on a virtual clock, so the times leave out
CPU and FUSE. The jobs do not checkpoint, and none fails.

| Store | Small GETs a second | Streams the snapshot in |
|---|---|---|
| Small | 1,500 | 7.5 s |
| Erasure-coded | 300 | 9.7 s |
| Ample | Any number, at 25 ms | |

| State | Store | Hosts | p50 / p99 | GETs in the storm | Bytes over those stored |
|---|---|---|---|---|---|
| Fresh, after an import of 35 s | Small | 50 | 44 / 141 ms | 0 | 0 |
| Fresh | Small | 600 | 71 / 180 ms | 0 | 0 |
| Fresh, 10% of the hosts killed | Small | 50 | 44 / 142 ms | 88 | 0.10 |
| Fresh, 3 hosts with links of 6 MB/s | Small | 50 | 52 ms / 1.0 s; p99 171 ms on the others | 1 | 0 |
| Half of the hosts joining | Small | 50 | 44 / 228 ms | 0 | 0 |
| Wiped | Small | 50 | 49 ms / 7.9 s | 668 | 1.01 |
| Wiped | Erasure-coded | 50 | 57 ms / 10.7 s | 543 | 1.01 |
| Wiped | Erasure-coded | 600 | 77 ms / 11.3 s | 601 | 1.03 |
| Wiped | Ample | 50 | 44 / 901 ms | 1,787 | 1.05 |
| Wiped, expired hosts return over 2 s | Small | 50 | 49 ms / 8.2 s | 1,193 | 1.02 |
| Wiped, 3 hosts with links of 6 MB/s | Small | 50 | 140 ms / 32 s; p99 11.3 s on the others | 1,095 | 1.10 |

```sh
go test ./internal/peer -v -timeout 40m -run WipedStorm/small \
  -storm.hosts 600 -storm.jobs 5000 -storm.duration 30s -storm.packages 52000   # or FreshStorm/healthy, JoiningStorm
```

With 600 hosts this takes about ten minutes and 30 GB of memory.

## Host performance

Except under Layers, these figures come from `tine dev up` clusters on one 32-core AMD EPYC VM with Linux 7.3: real processes and mounts, the embedded store,
and loopback. "Quiet" means that the VM ran nothing else (commit 1c17ee6). The other rows give the load average of a shared VM, where
times are several times higher and only bytes and ratios carry over. No run had a wrong byte, and only the overloaded storm below had errors. [Benchmarks](../docs/design/benchmarks.md) has the methods.

```sh
sudo tine dev up --hosts 2 --servers 1 --store-latency 25ms
sudo tine bench read --seed 1
sudo tine bench crawl --seed 1 --files 200000
```

### Fork storm

Ten cold hosts, +25 ms, 1,000 jobs in 30 s, at a load average of 7 to 20. The code is d9dde6d; the baseline, abe4ca4, ran alternately with it. git runs after each storm, one job at a time.

```sh
sudo tine dev up --hosts 10 --store-latency 25ms
sudo tine bench storm --seed 31 --jobs 1000 --duration 30s
```

| Tree | Ready p50, ms | Ready p99, ms (target 500) | Fork p99, ms (target 50) | `git clone` / `git worktree add` over that p99 (target 10x) | Store bytes over needed (target 1.5x) |
|---|---|---|---|---|---|
| 50,000 files, three seeds | 47, 51, 73 | **184, 192, 221** | 15, 30, 37 | 23 to 29x / **5.2 to 8.6x** | 1.00 to 1.01x |
| The baseline | 66, 71, 68 | 526, 475, 442 | 52, 52, 85 | 8 to 13x / 2.1 to 3.0x | 1.00 to 1.01x |
| 2M files, one run | 300 | **973** | 58 | 161x / 46x: 156 and 45 s, one job each | **1.65x** |

A smaller storm on a large tree uses less of what is read around each package, hence the 1.65x. This machine cannot host the whole storm: with 5,000 jobs on 16 hosts, and other work
running, its load average was 180 and 728 forks timed out waiting for a loop device.

### A serial read of 50,000 files

| Store | Machine | Cold (target 5 s) | Second fork | Local directory |
|---|---|---|---|---|
| +25 ms | Quiet, three runs | **4.76, 5.19, 5.49 s** | 1.0 to 1.5 s | 0.4 to 0.5 s |
| As it is | Quiet, one run | **4.66 s** | 1.75 s | 0.45 s |
| +25 ms | Load 110 | 20.8 s | 4.2 s | 0.9 s |

The limit is the serial FUSE round trips and page stores that fill the kernel's caches. The store adds about 40 round trips, after which the host fetches the whole snapshot.

### `rg` over the whole tree

| Files | Store | Machine | Cold | Second fork | Local directory | Host CPU, cold | Worker's peak memory |
|---|---|---|---|---|---|---|---|
| 200,000 | +25 ms | Quiet, three runs | **9.0, 9.1, 9.4 s** | 2.8 to 3.0 s | 1.9 to 2.3 s | 17 to 19 s | 441 MB |
| 200,000 | As it is | Quiet, one run | **6.9 s** | 2.8 s | 2.0 s | 16 s | 438 MB |

The second fork fetches nothing and sends no FUSE request, so it is the bound that `rg` itself sets. A cold crawl takes 2.5 to 3.2 times that, and
**misses the target of 2x**. Each directory costs two FUSE round trips and the stores of its files' pages, and `rg`'s threads wait for them.
These rows predate the last two changes to crawling.

### An aged snapshot

`tine bench aged --via checkpoint`, or `--via fork --commits 1000`, with `--clear-caches`: 100 jobs in 10 s on four hosts, 50,000 files, +25 ms, the cluster's data on tmpfs.

| History | Machine | Ready p50, aged / fresh | Ready p99, aged / fresh | Ratios (target 1.5x) |
|---|---|---|---|---|
| 10,000 commits | Quiet, one run | 87 / 71 ms | 517 / 457 ms | **1.23x, 1.13x** |
| 10,000 commits | Load 130 | 278 / 168 ms | 1,280 / 686 ms | 1.66x, 1.87x |
| 1,000 nested forks | Load 190 | 410 / 261 ms | 1,810 / 1,170 ms | 1.57x, 1.55x |

After 10,000 commits the storm takes 2.3 times the store bytes and 1.8 times the CPU, which is why hosts with no spare CPU miss the target.

### Checkpoints and imports

Three servers and two hosts, with `layers/` on the VM's shared disk. The quiet rows are ranges over three runs of 48ff7a6, or of 57e1198 for `stall` and `bulk`; the others are single runs.

| Measure | Store | Machine | Result | Target |
|---|---|---|---|---|
| `checkpoint`, 200 mounts, 250 a second: p50 / p99 | As it is | Quiet | 10 to 11 / 24 to 32 ms. A bare PUT and commit: 5 / 9 to 12 ms | 1.5x at p99: **missed**, 2.7x |
| With `--layer-files 200000` | As it is | Quiet | 10 / 22 to 33 ms | Within 20%: **-9 to 0%** |
| With `--history 1000` | As it is | Quiet | 10 to 11 / 24, 26 and 57 ms | Within 20%: **-1 and 8%**, and **missed** once with 75% |
| With no change, p99 | As it is | Quiet | **5.0 to 5.5 ms** | 20 ms |
| `checkpoint`, 100 mounts, 100 a second | +25 ms | Load 30 | 35.8 / 44.2 ms, against 31.5 / 35.9 ms. The large layer's p99 is 57 ms, and the long history's 45 | 1.5x: **1.23x** |
| `stall`, an append every 0.2 ms: p99 | As it is | Quiet | **0.7 to 1.4 ms** | 50 ms |
| `bulk`: 20,000 new files, 300 MB | As it is | Quiet | **1.2 s** | 2 s |
| The first checkpoint of 200,000 new files | As it is | Quiet | 8.1 to 9.2 s | |
| `import` of 50,000 files | As it is | Quiet | **0.77 to 0.78 s** | 2 s |
| `import` of 2M files, with the page cache as it was | As it is | Load 80 | **32 s**, in 606 MB | 60 s, 1 GB |

A checkpoint takes 4 to 6 ms more than the bare calls: the capture, compression, and the layer's sync.
Many new files wait for the kernel's one flusher thread.

### Layers

These figures are from one run of b43b4ad on a quiet 8-core VM, among 67 idle mounts and then among 500. Ratios compare medians with a plain directory on a journaled ext4 on a loop device.
A p99 is of 100 calls. The log's rows are single checkpoints from a second run, with `--log-size 4GiB --repeats 1`.

```sh
sudo tine bench layers --mounts 67,500 --files 5000 --calls 100 --repeats 3 --idle 5s --burst 300 \
  --allocation-size 4GiB --write-size 512MiB --log-size 16MiB --new-files 10000 --edited-files 500
```

| Measure | Among 67 | Among 500 | Target |
|---|---|---|---|
| `ENOSPC` from a 4.2 GB `fallocate`, a linker's output or a burst of 300 forks | None | None | None |
| Available space in `df`, with 12.3 GB free | 5.3 GB | 5.3 GB | The real space: **missed**; `df` shows [the headroom](../docs/design/layers.md#space) |
| Disk for an idle mount | 20 KiB | 20 KiB | 1 MiB |
| The idle worker's CPU, above its 3.6% of a core with no mount | 0.2% | 1.2% | 1%: **missed** among 500 |
| Large writes; `fsync`; creating small files | 0.97x; 0.92x; 1.73x | 1.03x; 0.91x; 1.38x | 1.2x; 1.5x; 1.8x |
| `touch`; `chmod -R`; `cp -al` of snapshot files | 106x; 102x; 27x | 132x; 157x; 43x | 10x: **missed**; each [copy-up](copy-up.md) commits the journal |
| Create and mount a layer; discard it: p99 | 5.1; 1.6 ms | 9.6; 5.8 ms | 10; 15 ms |
| The whole fork call; the whole discard call: p50 | 8.9; 5.9 ms | 13.4; 9.6 ms | |
| Checkpoint of three files: p50 / p99 | 8.6 / 10.8 ms | 17.5 / 33.7 ms | |
| Its p99 beside a build; a discard; `fsync`, over that p99 | 1.04x; 2.17x; 1.95x | 1.51x; 1.56x; 0.88x | 2x: **missed** beside a discard among 67 |
| Stall of a writer that never pauses: p99 | 12.0 ms | 31.5 ms | 20 ms: **missed** among 500 |
| Stall with a growing 4.2 GB log, with `O_APPEND` | 11.2 ms | 50.5 ms | 50 ms: **missed** among 500 |
| The same without `O_APPEND` | 160 ms | 166 ms | 50 ms: **missed** |

A checkpoint reads the whole log, which took about 10 s. The columns differ in time as well as in mounts, and the plain directory was also slower in the second.
On two clusters that ran at once on a loaded VM, going from 67 to 500 mounts added at most 1.4 ms to the median fork, discard and small checkpoint, and 0.4 to 0.6% of a core when idle.
[The journal](many-mounts.md) has that comparison and the profiles.

### Other workloads

| Measure | Load | Result | Target |
|---|---|---|---|
| `trunk --via checkpoint`: bytes that a warm host fetches for 50 commits, two seeds | 70, 170 | Exactly what the commits uploaded: 2.0 and 1.8 times the changed files' size | Little more than the change |
| `trunk`, with git imports | 70 | 132 KB a commit: 0.66 times the upload, which includes `.git`, and 15 times the changed files' size | The same |
| `build` in the Go distribution: `go build net/http` and three packages' tests, empty build cache, median of 3 | 170 | 44.6 s in a fork, 50.9 s on local disk: equal within the noise | 1.25x |
| `mounts`: worker memory with 500 mounts, shared caches included | 150 | 407 KB a mount; 266 MB in all while eight mounts read all 50,000 files | 1 MB; bounded |
| `storm`, `read` and `crawl` with 16 MiB caches and a 60 MB snapshot | 140 | Every byte right; 1.77, 1.27 and 1.02 times the needed store bytes | Right answers |

## Performance of the control service

Three real server processes, the embedded store and the load generator share one otherwise idle 32-core AMD EPYC VM and its one disk.
**The 1,000 hosts and 100,000 mounts are simulated:** each host runs the daemon's lease and publish code over its own TLS connections,
and has no filesystem. Their checkpoints upload no pack, so the figures leave out the store. Arrivals are open-loop, and an error counts
as 60 s. [benchmarks.md](../docs/design/benchmarks.md) has the rules. Each figure is from **one run** unless it says three runs. The `rejoin` and `collect` rows and the rate of collection
are from commit `b0d46a4`. The `saturation` rows, of which there are two runs, and `backlog` are from `70f400c`. Of the others, single runs are from `aac1213`, and sets of three from `403260a` to `86a10b8`.

```sh
CGO_ENABLED=0 go build -o bin/tine ./cmd/tine
sudo scripts/bench-control.sh SCENARIO
```

| Measure | Target | Result | Scenario |
|---|---|---|---|
| Publish p99 at 2,500 a second | 25 ms | 5.1 and 5.0 ms | `saturation --duration 5s` |
| Saturation | | 16,400 and 15,900 a second | the same |
| Goodput at 3.7 times that load | 90% of the peak | 92% and 100%, with 795 MB on the largest server | the same |
| Publish p99 among 20M checkpoints, three runs | 25 ms, no slower | 9.2, 10.7 and **372 ms**; a small catalog had 10.5, 7.0 and 10.4 ms | `large`, `steady` |
| The same while each server compacts most of the catalog, three runs | 25 ms | 10, 15 and **28 ms** | see [the journal](compaction-limit.md) |
| A killed follower has caught up, at 20M | 10 s | 0.62 s | `rejoin` |
| An empty follower has caught up, at 20M (8.8 GB) | under load | 35 s; Publish p99 over the run was 22.8 ms, with no error | the same |
| All mounts writable after an outage of 10 s, with a grace of 5 s | 10 s | 2.7 s from the servers' start, no lease lost | `outage` |
| The same after all 1,000 hosts have lapsed, three runs | 10 s | 7.6, 9.6 and **over 11 s**, no lease lost | `lapsed --duration 18s` |
| A backlog of 20,000 on top of 2,500 a second | 15 s | 1.3 s; no renewal failed, and the slowest took 245 ms | `backlog --duration 6s` |
| Checkpoints freed a second, three runs on a loaded machine | 2,500 | 3,310, 3,391 and 3,469 | `gc --retained 10000` |
| A small cycle among 1M and 10,000 checkpoints | the same | 8.4 ms and 8.2 ms, medians of 5; the large cycle among 1M freed 3,418 a second | `gc` |
| Rise of checkpoint p99 under continuous collection, 200 real mounts, three runs | 10% | **49%, 66% and 149%**: 18 to 27, 21 to 34, and 16 to 40 ms | `collect --duration 60s --seed N`, N from 1 to 3 |
| Store size over live data after those runs | 1.5 | 1.18, 1.19 and 1.19 | the same |

### Under rising load

| Offered a second | Goodput | p50 | p99 | Refused |
|---|---|---|---|---|
| 2,500 | 2,498 | 1.9 ms | 5.1 ms | 0 |
| 10,000 | 9,997 | 3.5 ms | 17 ms | 0 |
| 15,000 | 14,958 | 13 ms | 121 ms | 0 |
| 20,000 | 16,438 | 564 ms | 1.72 s | 0 |
| 60,000 | 15,125 | 6.05 s | refused | 48% |

This is the first of the two runs. None of its 29,366 renewals failed, and the slowest took 0.3 s. Each step lasts 5 s. A mount makes one checkpoint at a
time, so at most 100,000 wait, and the generator refuses the rest. At `aac1213` a saturated leader used 7 cores and a follower 2.5, and the rate
matched the time that the single applier takes per command; see [the journal](overload-control.md).

### Limits of these figures

- **The large catalog** is made by applying real commands offline and ingesting the rows, which takes 3 minutes and holds all rows in memory. Its tables
  start fully sorted and in the page cache. The upper levels start empty, so an aged catalog compacts more.
- **A busy machine** lowers the saturation point. Beside a running fault suite, goodput peaked at 10,400 a second and fell to 5,700 at 60,000 offered.
- **The worst runs** of `large` and `lapsed` are those in which the VM's CPUs waited longest for their host.
- **The outage** stops all servers, so no lapse is logged and the hosts only renew. In `lapsed` the applier is the limit; see [the journal](lapsed-fleet.md).
  Simulated hosts have no peer address, so their list of peers is empty.
- **Continuous collection** runs 14 cycles a second and defers nothing, where the default is one a minute. The store's deletes slow the layers' fsyncs on the
  shared disk, and the collector's work on the leader delays Publish. See [the journal](checkpoints-during-collection.md).
- **A backlog** delays the normal checkpoints behind it: their p99 was 0.75 s in that run.
- **Collection** is limited by `--collection-rate`, 12,000 by default, of which a checkpoint takes a little over three.
