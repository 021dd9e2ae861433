# Populating the kernel's caches ahead of a job

## Problem

With every byte on the host, the first fork of a snapshot still makes two FUSE round trips per file, LOOKUP and READ. Prototype
figures: a round trip cost about 200 µs, and a serial read of 50,000 files took 13.9 s in the first fork, 1.3 s in the second and
0.5 s on ext4. The first real version (81964ab) agreed: 2,134 requests and 240 to 440 ms for 1,000 files, most of a 0.5 s target
before any network delay.

[The triggers and the task's thread have changed since](cold-read-cost.md). All figures here come from `BenchmarkJob`: a real overlay and FUSE mount, a job in its own process, packs in memory, a new mount
for each run. The 32-core VM was shared and loaded (load average 10 to 60), and the same binary varied by up to 2x between
minutes. Variants were run alternately. Request counts repeat well; time differences under 15% mean nothing.

## Roofline

A profile on one core, of 50,000 files, divides the CPU time that the job waits for as follows.

| Part | Share | Avoidable |
|---|---|---|
| The job's own system calls through a new overlay (the warm time: 26 to 33 ms per 1,000 files) | 36% | no |
| The kernel creates FUSE dentries and inodes | 12% | no |
| Decompression | 10% | no |
| SHA-256 | 6% | no |
| The kernel allocates and fills pages | 6% | no |
| Context switches, request handling, the Go runtime | 30% | in part |

So on one core the floor is about twice the warm time, near 65 ms per 1,000 files, and the results below are 1.4 to 1.8 times that.
With idle cores the floor is the warm time, and the result is 3 to 4 times that. What is left there is wake-up latency:
about 20 µs per round trip when job and server share a core, and 100 to 200 µs when one must wake an idle virtual CPU.

## Design

FUSE has no notification that creates a dentry. The only way to make many at once is a READDIRPLUS reply, so the daemon lists the
directory through its own mount. `FUSE_NOTIFY_STORE` then fills the pages, which it can do only for inodes that exist.

- The second file read in a directory triggers it. Later misses nearby trigger it at once, for the smallest subtree that holds both
  and has a complete layout. The third lookup of a file triggers the listing alone, which serves `stat` and the next trunk commit,
  whose pages are already cached.
- A task handles at most 256 entries of a directory, so one miss in a directory of 100,000 entries costs a bounded amount.
- A task can wait for any request: READDIRPLUS waits for a dentry in lookup, and a store for a page that a READ has locked. Two snapshots
  share inodes, so "store the siblings, then reply" deadlocks when two jobs do it at once. A reply therefore waits for its task for
  3 ms at most, and a lookup never waits.
- A worker killed inside its own mount cannot exit until the next one answers it. See `worker-replacement.md`.

## What each part gains

1,000 files in whole packages. Median wall time / CPU time of job and server, in ms, of 21 runs at load 36 to 50.
The variants are environment switches in 8b8d9ef, removed by 2116769.

| Variant | Requests | 1 core | 2 cores | 32 cores |
|---|---|---|---|---|
| No population | 2,134 | 149 / 152 | 212 / 198 | 239 / 236 |
| Dentries only | 1,300 | 104 / 106 | 180 / 217 | 204 / 190 |
| Dentries and pages, one directory at a time | 810 | 107 / 108 | 140 / 170 | 157 / 213 |
| The same for small subtrees ("base" below) | 570 | 118 / 120 | 97 / 141 | 119 / 189 |
| Base, inode table not prefaulted | 580 | 114 / 116 | 120 / 166 | 119 / 185 |
| Base, subdirectories in parallel | 510 | | 122 / 153 | 128 / 195 |
| Base, triggered per thread for the largest small subtree (15% more stores) | 560 | 114 / 115 | 116 / 151 | 120 / 199 |
| Base, 200 µs of busy polling | 600 | | 165 / 220 | 140 / 234 |
| Base, `GOMAXPROCS=1` | 1,532 | 146 / 130 | | |
| Warm | 0 | 33 / 35 | 32 / 40 | 30 / 37 |

Whether to delay the triggering reply needed 84 runs per cell, at load 35:

| The reply waits for | Requests | 1 core (two CPUs tried) | 2 cores (two pairs) | 32 cores |
|---|---|---|---|---|
| Nothing | 560 | 108 / 111, 109 / 111 | 104 / 153, 110 / 165 | 107 / 208 |
| Its own directory (chosen) | 340 to 440 | 111 / 113, 94 / 97 | 100 / 135, 107 / 149 | 112 / 174 |
| The whole subtree, at most 3 ms | 280 | 110 / 108, 98 / 101 | 110 / 138, 113 / 145 | 115 / 164 |
| The whole subtree, at most 10 ms | 245 | 92 / 93, 99 / 102 | 110 / 127, 125 / 146 | 126 / 152 |

Waiting for one directory costs no time and saves 10 to 16% of the CPU on several cores, which a storm needs.

## Cost elsewhere

Without population / with it (451aa04, no reply delay), wall ms, at load 41 to 52. The last two rows' baseline has go-fuse's own loop.

| Job | Requests | 1 core | 2 cores | 32 cores |
|---|---|---|---|---|
| One file in each of 1,000 directories | 3,092 / 3,091 | 234 / 236 | 352 / 274 | 548 / 567 |
| `stat` of 1,000 files | 1,141 / 680 | 67 / 94 | 102 / 67 | 132 / 107 |
| 50,000 files serially (warm: 1,280 to 1,450) | 105,531 / 22,000 | 6,615 / 4,645 | 9,735 / 4,584 | 17,617 / 4,498 |
| `rg` over 50,000 files (warm: 1,635, 1,103, 785) | 63,520 / 23,000 | 5,895 / 5,094 | 6,888 / 4,106 | 2,381 / 1,641 |

The first row does the same work either way, so it shows the noise. Triggering on the first read instead made that job store
8,600 files that it never read, and nearly doubled its CPU time. The listing for `stat` halves the requests but is no clear gain in time:
a later run at load 55 gave 116 / 109, 108 / 110 and 97 / 119.

## Wrong guesses

- I expected the reply delay to be essential on one core. Short runs showed it losing, so 2116769 removed it; the long comparison showed
  equal time and less CPU, and b89e784 put it back.
- I expected more cores to help. A serial job is no faster on 32 cores than on one, because every wake-up crosses to an idle CPU.
  Parallel tasks add wake-ups and gained nothing.
- With `GOMAXPROCS=1` the task hardly ran: a thread blocked in `getdents` or `epoll_wait` keeps the only processor until the runtime's
  monitor takes it. `Serve` now raises the value to 4.
- Page faults were 11% of the first profile, and the inode table's buckets alone are 1,024 pages. Prefaulting them gained
  7 to 17 ms in one run at load 10, but is within the noise above.

Not tried: running the handler on the caller's CPU. Pinning alone makes the job migrate when it wakes, and `SCHED_IDLE`, which would
prevent that, starves the daemon on a busy host. FUSE over io_uring has per-CPU queues, but it is off by default and go-fuse lacks it.
