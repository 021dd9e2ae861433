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
