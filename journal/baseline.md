# The baseline

Commit **abe4ca4** is the first in which the whole main job and `tine bench` ran. Later comparisons are against it.

It was not a naive version. It already had subtree layouts, the peer cache, and the population of the kernel's caches, because the format and the interfaces had to be
designed for them. The gains since are therefore smaller than the gains over a plain FUSE filesystem, for which `kernel-cache-population.md` has figures.

On 50 separate hosts of 8 cores, three servers and 30 Garage nodes without fsync (24 ms per GET), 5,000 jobs in 30 s on empty caches:

| Tree | Fork p50 / p99 | Ready p50 / p99 | Checkpoint p50 / p99 | Store GETs |
|---|---|---|---|---|
| 50,000 files | 32 / 79 ms | 93 / 515 ms | 39 / 77 ms | 1,138 |
| 2M files, seed 21 | 32 / 101 ms | 250 / 1,170 ms | 39 / 117 ms | 30,664 |
| 2M files, seed 22 | 32 / 74 ms | 255 / 1,010 ms | 46 / 89 ms | 29,975 |
| 2M files, seed 23 | 32 / 67 ms | 256 / 1,100 ms | 46 / 107 ms | 30,892 |

The baseline's daemons ran against the later servers and read a tree that the later importer wrote, whose layouts are more complete. In the 2M-file runs one host was late,
ran no jobs, and restarted with an empty cache.

On 10 hosts of 2 cores and six Garage nodes with fsync (55 ms per GET), 333 jobs in 10 s on 50,000 files gave a fork of 43 / 254 ms and a time to ready of 261 / 1,560 ms.
An import on 8 cores took 2.7 s for 50,000 files and 74 s for 2M.

Prototype figures of the peers on 50,000 files, with no network delay: time to ready was 5.7 s for git, 10.5 s for JuiceFS and 8.0 s for ArtifactFS.
On the test fleet git took 3.9 s.

## 61eee8f against fc2a9c3 and abe4ca4

Each pair ran alternately on one otherwise idle 32-core VM, with seeds 1 to 3. Each run had a new cluster of its own commit: three servers, seven hosts, and the embedded store
with 25 ms. The load generator was always that of 61eee8f, so `read_back` has one concurrency. For it to read the files of fc2a9c3, `max_layer_reserve` was deleted from them after the start.

```sh
tine dev up --hosts 7 --store-latency 25ms
tine bench storm --files 200000 --tree DIR --jobs 500 --duration 15s --seed N --git-jobs 0 --skip-needed-bytes
tine bench checkpoint --files 200000 --tree DIR --duration 10s --seed N
```

Times are p50 / p99 in ms, in the order of the runs. No run had an error. Steal is the time for which the VM's CPUs waited for their host.

| Commit | Steal, s | Fork | Ready | Host CPU a job | Storm's checkpoint | `read_back` | Small checkpoint | GETs |
|---|---|---|---|---|---|---|---|---|
| fc2a9c3 | 162 | 17 / 51 | 191 / 676 | 173 | 43 / 95 | 397 / 1,060 | 34.6 / 41.7 | 2,384 |
| 61eee8f | 19 | 9 / 14 | 68 / 140 | 85 | 10 / 27 | 126 / 305 | 9.1 / 16.1 | 0 |
| fc2a9c3 | 2 | 11 / 29 | 135 / 555 | 100 | 36 / 44 | 217 / 688 | 33.6 / 37.0 | 2,574 |
| 61eee8f | 22 | 9 / 15 | 69 / 143 | 85 | 10 / 24 | 146 / 297 | 8.7 / 14.4 | 0 |
| fc2a9c3 | 1 | 10 / 37 | 129 / 502 | 93 | 35 / 46 | 206 / 704 | 33.2 / 39.1 | 2,529 |
| 61eee8f | 2 | 8 / 12 | 69 / 151 | 81 | 9 / 24 | 88 / 240 | 7.6 / 14.1 | 0 |
| abe4ca4 | 41 | 29 / 136 | 181 / 971 | 172 | 37 / 440 | 238 / 421 | 34.4 / 37.9 | 3,291 |
| 61eee8f | 4 | 10 / 17 | 66 / 148 | 85 | 10 / 26 | 113 / 257 | 8.4 / 13.8 | 0 |
| abe4ca4 | 1 | 17 / 26 | 147 / 638 | 108 | 36 / 94 | 180 / 332 | 34.2 / 38.2 | 3,403 |
| 61eee8f | 2 | 8 / 12 | 66 / 163 | 83 | 9 / 38 | 86 / 231 | 8.6 / 13.8 | 0 |
| abe4ca4 | 1 | 19 / 28 | 152 / 608 | 108 | 38 / 111 | 185 / 322 | 34.1 / 38.8 | 3,335 |
| 61eee8f | 3 | 9 / 43 | 66 / 149 | 81 | 10 / 30 | 117 / 271 | 8.0 / 13.8 | 0 |

- The first run of each old commit was disturbed, so compare the later ones. In those the CPU time fell by 12 to 14% from fc2a9c3, and the target of half is missed.
- The old imports left the caches empty, so the gain in ready time includes write-through. The imports took 2.0 to 2.2 s on all three commits, and 3.1 s in the disturbed runs.
- The checkpoint's gain is staging: a bare PUT and commit took 30 to 32 ms in every run.
- One figure was worse: the p99 of the last run's forks.
- Other benchmarks ran between these runs, never beside them.

A rehearsal at 841676e had one run of some scenarios of [host performance](figures-before-0.4.0.md#hosts-on-one-machine). Ready took 214 / 602 ms in the wiped storm on 2M files and 44 / 125 ms in the fresh one on 50,000.
`tine fork` took 26.1 ms, and a checkpoint 10.5 / 20.1 ms. After 2,000 commits, `aged` gave 68 / 545 ms against 63 / 464 ms for a fresh import.
A fresh storm on 2M files lost its report, because its git baseline passed a limit of 15 minutes; `git fast-import` alone takes nearly nine.
