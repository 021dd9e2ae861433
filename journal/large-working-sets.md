# Large working sets, and a real tree

## Problem

One job that reads 50,000 files serially on a cold host has 5 s. With 25 ms of store latency it took 5.7 to 8.2 s on a quiet
32-core VM (six runs of 9fef7c9 and d785bc3, median 5.95 s). The second fork took 0.95 s and the local directory 0.35 s.

The job's packages come in random order, so only fetching the whole snapshot (60 MB) helps. That began after an eighth of it had
been read, and by then the job had waited for most of its 155 to 180 cache misses. The rest of the time is the kernel's cold caches;
see `kernel-cache-population.md`.

## Method

`internal/prefetch`'s tests drive the real prefetcher and reader as the filesystem does, against a source with a fixed latency and
unlimited bandwidth, on the simulated clock of `testing/synctest`. Elapsed time over latency is the number of round trips that the job waited for.
It does not depend on the machine's load, which was 50 to 140 during this work.

For a real tree I ran twelve jobs of 1,000 files on the Go distribution (15,036 files, 70 MB stored), each alone on a cold host.
Its packages are much smaller than the generated ones: a job reads 43 to 114 of them, and waited for 33 to 87 round trips where a job
on the generated tree waits for 16.

## Options

Each row adds to the one above it. Round trips and bytes are means of the twelve jobs.

| Change | Go tree: round trips (worst) | MB fetched | Elsewhere |
|---|---|---|---|
| Before | 58 (87) | 16.3 | A generated job: 16.1 round trips, 3.1 MB |
| Read ahead only from the *end* of the previous directory; start the chunked files of a large directory together | 63 (79) | 16.0 | 16.1 round trips, 2.6 MB |
| Widen after 40 packages for each mount | 42 (50) | 27.5 | Store bytes of three storms unchanged to 0.1 MB |

**False read-ahead.** The new test of a lone job with 20 scattered packages fetched 8.0 MB for the 1.6 MB that it read. A read
anywhere in a large directory, within 0.5 s of a read anywhere in the sibling before it, counted as a scan in path order. On a busy host
that is nearly always true. The fix brought the test under 3.2 MB. It made the Go tree slower, to my surprise: the false alarms had
fetched `test/fixedbugs` and its like by accident. The chunked files saved 8 round trips in the one job that read `cmd/compile/internal/ssa`.

**Widening by bytes lost.** My first rule was 32 times the bytes read, once each mount had read 3 MiB. It changed nothing for the Go
tree, where a package is often one frame. What a job pays is round trips, so the rule now counts packages. It is the
rent-or-buy argument: 40 round trips of 25 ms take as long as 128 MiB at 1 Gbit/s. Dividing by the snapshot's mount count keeps a storm of ordinary jobs from triggering it.

**Not built:** widening within one large directory after a few of its packages. It would suit the Go tree best, but it also applies to
snapshots of 2M files, where the storm has no store bytes to spare.

**A small cache.** With a 16 MiB cache, widening fetched a 60 MB snapshot and evicted it again: a storm of 50 jobs read 4.4 times the
needed bytes from the store. Widening is now limited to half of the cache.
The same storm then read 1.8 times the needed bytes.

## Result

Alternating on a quiet VM, with 25 ms: 8.76, 7.19 and 7.53 s before (9fef7c9), and 5.19, 4.76 and 5.49 s after (1c17ee6, which has other changes too).
That VM was slower than the one above. With no store latency the job takes 4.66 s, so what remains is the kernel's cold caches.
