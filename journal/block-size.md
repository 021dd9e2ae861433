# The block cache and its sizes

## Problem

A package is about 40 KB stored, and the store may serve at most 1.5 times the bytes that a storm needs. Blocks are aligned, so a
package drags in one block's worth of its neighbours. In the 50,000-file tree that is free, since every package is needed. In the
2M-file tree half are not.

The figures are from the simulation of [peer-cache.md](peer-cache.md): 50 hosts, 2M files, 1,121 MB needed, one run each.

| Block | Store bytes | Store requests | Peer MB | p50 / p99 (ms) |
|---|---|---|---|---|
| 8 KiB | 1.14x | 41,797 | 4,600 | 155 / 498 |
| **16 KiB** | 1.24x | 35,057 | 5,760 | 149 / 500 |
| 32 KiB | 1.39x | 28,450 | 7,910 | 139 / 508 |
| 64 KiB | 1.59x | 21,495 | 11,705 | 122 / 527 |

32 KiB, the starting guess, meets the target with no room for read-ahead, hedges or a failed owner. 8 KiB doubles the index and
adds a fifth to the requests. 16 KiB won. The block size hardly moves p99, which counts round trips to the store.

| Stripe | Store requests | 50 hosts read the same 4 MiB: slowest, and store bytes |
|---|---|---|
| 64 KiB | 44,945 | 119 ms, 1.00x |
| **256 KiB** | 35,057 | 154 ms, 1.50x |
| 1 MiB | 32,576 | 455 ms, 6.25x |

The last column predates the longer delays for long extents, which bring 256 KiB to 1.00x. A small stripe spreads load but splits
packages, and quadruples the requests of a crawl.

## Layout on disk

| Option | Verdict |
|---|---|
| A file for each block | Not built: a million inodes for 16 GiB, and a directory scan at each start |
| Fixed slots in one file | Not built: the blocks of a range scatter, and returning space means punching many holes |
| Append-only segments, each with an index file | Chosen: two writes for a range, and one unlink frees up to 64 MiB |

A killed worker must serve again within 0.5 s. For a 64 GiB cache (`BenchmarkOpenDisk`, index files in the page cache, on a loaded
machine), loading the index takes 880 ms, which is too long to wait for. Opening the segments takes 41 ms, so the index loads in
the background. A read that comes too early is only a miss.

A hit of 1.5 KB takes 4 µs (`BenchmarkReadHit`), which includes reading and checksumming its whole block. A FUSE round trip is
about 200 µs (prototype figure), so there is no tier in memory besides the page cache. The exception is a full disk: without
32 MiB of segments in memory, each small file would fetch its block again.
