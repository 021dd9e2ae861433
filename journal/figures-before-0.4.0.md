# Figures that the manual had before 0.4.0

The manual had three performance pages, mostly from commit 61eee8f, which precedes release 0.2.0. These are their runs that were not repeated on the code of 0.4.0.
They predate bundles, hot sets and the read-back of each pack. [The manual](../docs/performance.md) has the current figures, and [an earlier entry](earlier-figures.md) the older ones.

## Separate machines

The commit is 61eee8f, with default settings. All hosts and mounts are real, except in the rows marked as simulated. No run had an error or a wrong byte.
[Later fixes](cost-of-the-fixes.md) add four or five GETs to each pack.

| Role | Virtual machines |
|---|---|
| Hosts | 50 with 4 cores, and one with 8 that imports from tmpfs |
| Servers | 5 with 4 cores |
| Store | MinIO 2025-01-20 with its defaults, on 4 with 8 cores |
| Network | Tunnels, which use the machines' own cores, with a round trip of 3 ms and about 90 MB/s per machine |

Processors differ by up to 2x, and are shared with other tenants. The slowest host waited longer for its cores than it ran.

### Storms on 50 hosts

5,000 jobs arrive in 30 s. Each forks a snapshot of 2M files and 2.2 GB, reads 1,000 files, edits, checkpoints and unmounts.
The recorded jobs replay runs of `make` in Linux, `tsc` and `pytest`.

```sh
tine bench storm --ref main --files 2000000 --jobs 5000 --duration 30s --seed 21 --host-config /etc/tine/host.toml \
    --shard $INDEX/50 --start-label start --samples $INDEX.samples        # seeds 21 to 23
tine bench merge *.samples --plot storm.svg
```

| State and workload | Ready p50 | Ready p99 | Target for p99 | GETs |
|---|---|---|---|---|
| Fresh, generated | 157, 140, 130 | 596, 738, 614 | 250: **missed** | 4, 3, 4 |
| Fresh, recorded | 31, 51, 39 | 498, 613, 567 | 150: **missed** | 2, 4, 3 |
| Fresh, generated, each host's first job | 408, 349, 332 | 1,352, 1,931, 910 | 400: **missed** | |
| Moving trunk, recorded | 33, 51, 84 | 212, 245, 263 | 80: **missed** | 1, 4, 5 |
| Joining, on the 25 new hosts | 135, 137, 161 | 474, 578, 591 | 500: **missed** twice | 30, 36, 28 |
| Wiped | 157, 136, 187 | 3,937, 2,877, 2,935 | The store's time to stream the snapshot, 4,480, 3,710, 2,660: **missed** once | 984, 900, 948, for 2.2 GB |
| Fresh, on four Garage 2.2 nodes with fsync | 131 | 543 | | 5 |
| Wiped, on that Garage | 143 | 9,073 | | 1,099, for 2.2 GB |

![Latency distribution and timeline of the third fresh storm](storm-on-50-hosts.svg)

| Measure | Result | Target |
|---|---|---|
| Import, nine runs | 29 to 44 s | 60 s |
| Fork in the fresh, generated storm: p50; p99 | 13, 14, 14; 51, 89, 66 | p99 25: **missed** |
| Slowest job with the leader paused | 1,133, 1,152, 1,189 | 600: **missed** |
| Slowest job elsewhere with five hosts paused | 647, 739, 955 | 600: **missed** |
| Host CPU time for a job: generated; recorded | 150, 118, 116; 60, 63, 62 | 80: **missed** by the generated one |

The bottleneck of a fresh storm is the hosts' CPU. The generated p99 comes from the slowest hosts: that of the median host was 431, 341 and 326.
The recorded p99 is each host's first `make`, which sends 5,200 FUSE requests. [The journal](fresh-storm-tail.md) has each row's roofline.

### Checkpoints on 50 hosts

The commands are those of [`checkpoint` and `fleet`](../docs/design/benchmarks.md#all-benchmarks). The steady rows have 200 mounts.

| Load | p50 | p99 | Target |
|---|---|---|---|
| 250 a second | 25, 29, 24 | 93, 92, 76 | 12 / 25: **missed**. A bare commit took 7 to 11 / 18 to 39 |
| The same with one store node paused for 20 of 24 s | 23, 39, 21 | 70, 114, 103 | p99 within 2x |
| The same with the whole store paused | 22, 28, 25 | 74, 107, 96 | p99 within 2x |
| The same during collection | 20, 32, 61 | 62, 111, 276 | Within 30% of 57, 89, 164 between collections: **missed** once |
| 2,500 a second of 20 KB, simulated | 104, 100, 320 | 599, 393, 5,988 | p99 50: **missed**. It is over twice what this store takes |

| Overload | Result | Target |
|---|---|---|
| 5,000 in 3 s | 1,640, 1,584, 1,603 a second; p99 99, 263, 172 | 90% of the store's own 976, 931, 623 PUTs a second |
| 36,000 in 3 s | 999, 695, 1,276 a second | The same: **missed** once |
| p99 from about 2 s after that queue's end, two runs | 87, 80 | The p99 before it, 58, 60 |
| A backlog of 20,000 packs of 47 KB, simulated | Acknowledged in 10.9, 9.3, 9.9 s, with no election | 15 s |

[Staging](../docs/design/staging.md) absorbs a burst until its space is full, and the store's rate is the limit after that.

### A long outage of the store

One run at 139bb46, with eight 2-core hosts, 4-core store nodes, 50,000 files and a `staging_size` of 16 GiB: the whole store was paused for 10 minutes at 250 checkpoints
a second. All 157,500 were acknowledged, with a p50 of 30 and a p99 of 122. Their packs were in the store 7.5 minutes after it resumed, and a fork of such a head waited for up to that long.

### Neighbours

At 479c7e9, with one 4-core host and 4-core store nodes, `tine bench neighbours` saved 6 MiB while eight other forks each saved 1 GB. The median took 1.2, 2.2 and 2.5 times
the idle one. The slowest took 25, 33 and 31 times, which **misses** the target of 10.

## Hosts on one machine

These figures are from local clusters on 32-core AMD EPYC VMs with Linux 6.18: three servers, real hosts and mounts, and the **embedded store**, which syncs
each write, all on one disk. "+25 ms" delays each store request by that much, and so turns [staging](../docs/design/staging.md) on. No run had an error or a wrong byte.
A figure is from one run unless it lists three. [Benchmarks](../docs/design/benchmarks.md) has the methods.

The storms and the interfaces are from commit 61eee8f. The rest is from 8e5acb7, which differs only in staging and in the estimate of the read-only switch.
[Later fixes](cost-of-the-fixes.md) add four or five GETs to each pack, slow down unmounts, and hold a writer that never pauses in another way.

```sh
make build
sudo scripts/bench-host.sh SCENARIO    # three runs have --seed 1 to 3
```

### Fork storm

`storm`, with `--files` and `--state`: 1,000 jobs in 30 s on nine hosts and one that imports, +25 ms. Times are in ms.

| Tree | State | Ready p50 | Ready p99 | Target | Fork p99 | Checkpoint p50 | Store GETs |
|---|---|---|---|---|---|---|---|
| 2M files | Fresh | 93, 78, 90 | **213, 172, 178** | 250 | 17, 14, 12 | 12, 10, 9 | 3 to 6 |
| 2M files | Wiped | 322, 77, 95 | **1,170, 558, 536** | 500: **missed** | 83, 25, 21 | 37, 10, 10 | 812 to 827 |
| 50,000 files | Fresh | 44, 50, 45 | **125, 167, 114** | 250 | 21, 28, 29 | 8, 9, 8 | 3 to 5 |

The import of 2M files from tmpfs took 18 to 24 s, stored 2.1 GB, and left 4.3 GB in the hosts' caches. A wiped storm read 2.1 GB from the store.
Around the first wiped run, the VM's CPUs waited for their host.

| Tree | `git clone --depth 1` | `git worktree add` | Their times over the storm's p99 (target 10x) |
|---|---|---|---|
| 2M files | 188 s | 40 s | 880x and 187x for the worst fresh run; 160x and 34x for the worst wiped run |
| 50,000 files | 4.2, 4.8, 4.0 s | 0.94, 1.03, 0.85 s | 29 to 35x, and 6.2 to 7.5x: **missed** for the worktree |

git 2.39 runs one job alone, from a local repository onto ext4, with `checkout.workers=0`. At 50,000 files it follows each storm.
At 2M files the two commands were timed by themselves, on another VM of the same type.

### Interfaces

`interfaces`: 200 forks of 50,000 files through each, on an idle cluster.

| Fork and mount | p50 / p99 | Target |
|---|---|---|
| Go client | 6.8 / 9.2 ms | |
| JSON over HTTP, with a new connection each time | 6.2 / 7.6 ms | |
| `tine fork`, from the process's start to its exit | 26.0 / 35.5 ms | p50 20 ms: **missed** |

### Large reads

+25 ms. "Cold" means empty kernel caches; the import has left the data in the host's disk cache.
These runs, and those under [other workloads](#other-workloads), shared the VM with one `git fast-import`.

| Scenario | Cold | Second fork | Local directory | Target |
|---|---|---|---|---|
| `read`: 50,000 files, serially | 5.2, 3.6, 3.6 s | 1.1 to 1.3 s | 0.4 to 0.5 s | 5 s: **missed** once |
| `crawl --files 200000`: `rg` over the tree | 6.7, 5.3, 5.0 s | 2.6 to 2.9 s | 1.8 to 2.2 s | Twice the second fork: **missed** once |
| `crawl --files 2000000 --timeout 3m` | 68.5 s | 30.0 s | 23.8 s, on tmpfs | 3 times the local directory |

The cold crawl of 2M files took 242 s of the hosts' CPU time, and 1 GB in the worker.

### Checkpoints

`checkpoint --duration 15s --layer-files 200000 --history 1000`: 250 a second on 200 mounts.

| Measure | p50 / p99 | Target for the p99 |
|---|---|---|
| A bare PUT and commit | 4.9 / 8.2 ms | |
| A checkpoint of up to 10 files | 8.8 / 15.7 ms | 1.5 times the bare calls: **missed**, 1.9 |
| With 200,000 saved files in the layer, whose first checkpoint took 4.3 s | 8.8 / 18.4 ms | 20% more |
| After 1,000 checkpoints | 9.3 / 17.9 ms | 20% more |
| With no change | 3.5 / 5.5 ms | 20 ms |

### Layers

Ratios compare medians with a plain directory on a journaled ext4 on a loop device. A p99 is of 100 calls.
The log's rows are single checkpoints from a second run, with `--mounts 500 --log-size 4GiB --repeats 1`.

```sh
sudo scripts/bench-host.sh layers --files 5000 --calls 100 --idle 5s --write-size 512MiB --log-size 16MiB \
  --new-files 10000 --edited-files 500
```

| Measure | Among 67 idle mounts | Among 500 | Target |
|---|---|---|---|
| `ENOSPC` from a 4 GiB `fallocate`, a linker's output or a burst of 300 forks | None | None | None |
| Available space in `df`, with 57 GB free | | 7.1 GB | The real space: **missed**; `df` shows [the headroom](../docs/design/layers.md#space) |
| Disk for an idle mount | | 20 KiB | 1 MiB |
| The idle worker's CPU, above its 1.6% of a core with no mount | 0.0% | 0.2% | 1% |
| Large writes; `fsync`; creating small files | 1.11x; 1.0x; 1.91x | 1.03x; 0.7x; 1.75x | 1.2x; 1.5x; 1.8x: **missed** among 67 |
| `touch`; `chmod -R`; `cp -al` of snapshot files | 94x; 86x; 28x | 75x; 67x; 24x | 10x: **missed**; each [copy-up](copy-up.md) commits the journal |
| Create and mount a layer; discard it: p99 | 2.7; 1.0 ms | 2.3; 0.9 ms | 10; 15 ms |
| Checkpoint of three files: p50 / p99 | 6.4 / 8.6 ms | 6.2 / 8.0 ms | |
| Its p99 beside a build; a discard; `fsync`, over that p99 | 1.33x; 2.12x; 1.13x | 1.46x; 1.85x; 1.04x | 2x: **missed** beside a discard among 67 |
| Stall of a writer that never pauses: p99 | 13.5 ms | 14.3 ms | 20 ms |
| Stall with a growing log of 4 GiB, with `O_APPEND` | | 33 ms | 50 ms |
| The same without `O_APPEND` | | 104 ms | 50 ms: **missed** |

A checkpoint reads the whole log, which took about 7 s.

### Other workloads

The tree has 50,000 files, and a time is a median unless it says otherwise.

| Scenario | Result | Target |
|---|---|---|
| `import` | 0.54 s, in 445 MB | 2 s |
| `bulk`: a checkpoint of 20,000 new files, 300 MB | 0.83 s | 2 s |
| `stall`: a writer that appends every 0.2 ms, p99 | 0.8 ms | 50 ms |
| `restore` of 1 to 10 files: `diff`; adopting them; rolling back | 10; 34; 30 ms | |
| `trunk --via checkpoint`: a job on each of 50 commits | Ready in 29 ms. The host fetched 1.4 MB for 1.3 MB of changed files | Little more than the change |
| `mounts`: the worker's memory with 500 mounts, shared caches included | 431 KB a mount; 269 MB in all while eight read every file | 1 MB a mount |
| `git`: the import of a commit; a fork's first `git status`; `git commit` | 82; 44; 86 ms | |
| `git`: the checkpoint after that commit | 52 ms, and at most 176 KB | |

## The control service on one machine

These figures are from commit 61eee8f. Three real server processes, the **embedded store**, which syncs each write, and the load generator share an otherwise idle
32-core AMD EPYC VM and its one disk. Staging is off. **The 1,000 hosts and 100,000 mounts are simulated:** each host runs the daemon's lease and publish code
over its own TLS connections, and has no filesystem. They upload packs only in `design`. An error counts as 60 s, and
[benchmarks](../docs/design/benchmarks.md) has the other rules. A figure is from one run unless it lists three. [Later fixes](cost-of-the-fixes.md) add four or five GETs to each pack.

```sh
make build
sudo scripts/bench-control.sh SCENARIO
```

| Measure | Result | Target | Scenario |
|---|---|---|---|
| 2,500 checkpoints a second with packs of 20 KiB, while 200 hosts are replaced in a minute | p50 8.1, 7.3, 8.0 ms; p99 1,580, 793, 918 ms. No checkpoint failed; 2 of 60,802 renewals did in the first run | p99 50 ms: **missed**, probably [because of the shared disk](design-target.md#is-the-tail-a-regression) | `design` |
| A backlog of 20,000 on top of 2,500 a second | 1.7 s. No renewal failed, and the other checkpoints' p99 was 1.1 s | 15 s | `backlog --duration 6s` |
| All mounts writable after an outage of 10 s, with a grace window of 5 s | 1.4 s from the servers' start | 10 s | `outage` |
| The same after the leases of all 1,000 hosts have expired | 9.4 s | 10 s | `lapsed --duration 18s` |
| A small collection among 10,000 checkpoints, median | 8.3 ms | | The same |
| Checkpoint p99 under continuous collection, on 200 real mounts | From 16 to 23 ms | 30% more: **missed**, 45% | `collect --duration 60s --seed 1` |
| Store size over live data after that run | 1.18 | 1.5 | The same |

### Under rising load

`saturation --duration 5s`. The targets are a p99 of 25 ms at 2,500 a second, and 90% of the peak goodput under overload.

| Offered a second | Goodput | p50 | p99 | Rejected |
|---|---|---|---|---|
| 2,500 | 2,499 | 2.8 ms | 7.5 ms | 0 |
| 10,000 | 9,980 | 9.4 ms | 106 ms | 0 |
| 15,000 | 12,043 | 491 ms | 1.94 s | 0 |
| 20,000 | 12,131 | 2.83 s | 4.86 s | 0.1% |
| 60,000 | 13,007 | Rejected | Rejected | 63% |

No renewal failed, and the slowest took 0.4 s. The largest server used 826 MB. A mount makes one checkpoint at a time, so at most 100,000 wait, and the generator rejects the rest.

### Limits of these figures

- **A busy machine** lowers the saturation point, which [the single applier](overload-control.md) sets.
- **`design` also measures the disk**, which syncs every pack and all three Raft logs. On another VM, which was not verified idle, the median was 385 ms and followed the flush latency.
  One run of an earlier commit on yet another VM had a p99 of 15 ms, so a regression is not ruled out.
- **Simulated hosts** have no peer address, so their list of peers is empty.
- **Continuous collection** starts each cycle as the last ends and defers nothing, where the default is one a minute. See [the journal](checkpoints-during-collection.md).
- **The catalog is small** in the first table. The scenarios `large` and `rejoin` have 20M checkpoints; [the journal](earlier-figures.md#performance-of-the-control-service) has their last runs.

## Pauses after a fault

| Longest pause of one client, 20 times each, with no error | p50 | Max | Target |
|---|---|---|---|
| Reads past the page cache, after a worker kill | 43 ms | 69 ms | 500 ms |
| Checkpoints, after a leader kill | 42 ms | 58 ms | 1 s |
| Checkpoints, after a leader becomes unresponsive | 570 ms | 727 ms | 1 s |
| The same within 30 s of an election, when the [long election timeout](../docs/design/consensus.md) applies | **1,743 ms** | **1,923 ms** | 1 s |

The command is `go test ./test/fault -run '^$' -bench Pause -benchtime 20x`, or `-benchtime 1x -count 20` for the third row. It uses the machine's disk. These are from 540ab8e.

## Fault campaigns

| Cluster | Commit | Faults | Acknowledged checkpoints | Retained and read back | Violations |
|---|---|---|---|---|---|
| 18 separate machines | aa631bd | 210 | 15,048 | 9,548 | 0 |
| One machine, the embedded store, 3 servers | 540ab8e | 1,041 | 95,844 | 57,886 | 0 |
| One machine, Garage, 5 servers | 540ab8e | 485 | 34,189 | 20,293 | 0 |
| The same, with failures during outages of the whole store | 540ab8e | 230 | 5,497 | 4,328 | 0 |

The separate machines were VMs with Linux 7.3, or 6.18 on one host: five servers, four Garage nodes with fsync, eight hosts with real mounts, and one host for the read-back.
They had partitions in one and both directions, outages past the grace window, power losses of up to all nodes at once, kills, pauses, full disks and clock steps.
A fault counts once for each node that recorded it. The single machine was a shared 32-core AMD EPYC VM, with three hosts per cluster.
Checkpoints that were not read back had been deleted or trimmed by the traffic.
The traffic never calls `advance`, `import --git`, `diff`, `host upgrade` or `cluster recover`, and uses no autosave or BPF deadline. Only scripted tests cover those.
The journal has the seeds and the failed runs on [separate machines](fault-suite.md#eighth-check), which had no stalled disk, and on [one](fault-campaigns.md).

At 67a595b, [a model tester's own harness](last-campaign.md) ran 1,144 faults on Garage and MinIO, and read back 73,383 of 80,182 acknowledged checkpoints. None was lost or wrong. Three failed forks left their workspaces.

## pjdfstest and fsx

Neither is part of this repository. These results are from commit 540ab8e on Linux 7.3, as root, with the embedded store.

| Suite | ext4 | A mount | A mount under checkpoints |
|---|---|---|---|
| pjdfstest 85a8aea, `prove -r tests` | 8,827 pass | 8,798 pass | 8,798 pass, with `--autosave 100ms` |
| fsx of xfstests 51346b3c, five runs of 100,000 operations | pass | pass | pass, with `--autosave 100ms` |

- pjdfstest has no failure. Its 28 expected failures (`TODO`) are the same in all three. The counts differ because it skips
  `rename/22.t` on a filesystem whose name it does not know; with `fs=EXT4` in `tests/conf`, those 30 tests pass in a mount too.
- fsx runs on new files (`-S 1`; `-S 2 -l 16777216 -o 262144`) and on snapshot files of 8 MiB (`-S 3 -k`; `-S 4 -k -e 1`;
  `-S 5 -k -Z -R -W -r 4096 -w 4096 -t 4096`). Afterwards the mount, a fork of its last checkpoint on another host, and
  the files on ext4 are identical. Avoid `-c` on a shared machine: it drops the machine's page cache at every reopen.
