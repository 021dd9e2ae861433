# Checkpoint latency during collection

## Problem

Checkpoint p99 should rise by under 10% while the collector runs. It rose by 31, 59 and 72%, and
[the first guess](collection-by-workspace.md#checkpoint-latency-during-collection) was that a rewrite hint makes a checkpoint read live objects from the store.
**The target is still missed.** Two changes lowered the latency with and without collection, and left the ratio where it was.

All runs use `scripts/bench-control.sh collect`: 200 real mounts, 250 checkpoints a second, `--keep-last 3`, and cycles without pause in every second sixth of the run.
The three servers, the store and the layers share one 32-core VM and its one disk.

## Causes

A temporary build timed each phase of a checkpoint in the daemon, and had a switch for each variant. Each row is **one run** of 18 s with `--seed 7`
on an otherwise idle VM. Times are in ms, idle then collecting. Idle leaves out the first sixth, in which the daemons warm up.
The layer's sync runs beside the build and the PUT.

| Variant | p50 | p99 | Build p99 | Sync p50 | Publish p99 | Uploaded | Store over live |
|---|---|---|---|---|---|---|---|
| Cycles that do nothing | 8.2, 8.6 | 17.4, 23.6 | 5.4, 16.6 | 5.4, 5.6 | 4.7, 4.8 | 39 MB | |
| Unchanged | 8.7, 10.8 | 19.7, 35.0 | 9.8, 15.3 | 5.6, 7.1 | 4.7, 17.2 | 61 MB | 1.22 |
| No hints | 7.9, 9.1 | 19.3, 23.6 | 8.3, 7.4 | 5.1, 6.2 | 3.9, 7.8 | 38 MB | 1.38 |
| Hints, but no DELETE | 8.1, 9.0 | 16.5, 25.1 | 6.4, 14.8 | 5.2, 5.8 | 4.5, 8.1 | 58 MB | |

The first row shows the noise: with no collection at all, p99 differs by 36% between the windows of one short run.

The guess was wrong in its mechanism. The hosts made **no store read** in any run, because a host caches the small packs that it uploads. There are three costs:

1. **Rewrites cost CPU in the build.** Half of the checkpoints carry a hint. Compression was 25% of a daemon's CPU profile, mostly in accesses to the encoder's hash tables,
   and the daemon allocated 126 MB of new encoders in 10 s. Go collected its heap about once a second, which empties a `sync.Pool`, and a rewrite compresses many frames at once.
2. **Deletes slow the fsyncs of the same disk.** The median sync rises by 1.5 ms with them, and by 0.6 ms without. The VM's ext4 has no journal and is mounted with `discard`,
   which may make this worse than elsewhere.
3. **Publish p99 rises by 3 to 4 ms** even without hints or without deletes. That is the collector's commands, traces and listings on the leader. They were not separated.

## Options

The same method and VM. From the third row on, each option is added to the second row alone.

| Option | p50 | p99 | Build p99 | Uploaded | Store over live | Result |
|---|---|---|---|---|---|---|
| Idle encoders on a bounded stack (7827da7) | 8.8, 10.2 | 15.1, 21.4 | 5.3, 8.9 | 61 MB | 1.22 | **Kept** |
| Also skip a hinted directory that uses no hinted pack (b0d46a4) | 8.0, 9.4 | 13.9, 20.1 | 4.2, 7.0 | 48 MB | 1.18 | **Kept** |
| A budget of 32 KiB instead of 8 MiB for a build with a hint | 7.7, 9.4 | 13.9, 18.4 | 4.4, 7.8 | 56 MB | 1.41 | It uploads more and frees less |
| Hint at 30% waste instead of 10% | 8.4, 9.7 | 16.0, 26.0 | 4.0, 7.0 | 43 MB | 1.23 | 62% fewer hints, and no better tail |
| 2 concurrent plans instead of 64 | 8.2, 9.5 | 15.2, 18.7 | 4.3, 6.7 | 49 MB | 1.18 | Within the noise, and a store with latency needs 64 |
| One DELETE per millisecond in each batch | 8.1, 9.8 | 15.0, 44.3 | 4.6, 7.1 | 48 MB | 1.20 | Worse: sync p99 was 37 ms instead of 14 |
| The budget, 2 plans and paced deletes together | 8.3, 9.5 | 13.8, 33.7 | 5.1, 7.9 | 53 MB | 1.40 | Worse |
| No hints, as a bound on any change to rewriting | 8.5, 9.7 | 15.5, 20.2 | 4.6, 5.2 | 38 MB | 1.38 | The same tail as with hints |

The rejected options each change one constant or one loop, and were not committed.

- **Stale hints.** The collector computes a hint from an earlier head, and the writer gets it one checkpoint later. So a hint often names packs that the writer has already left.
  The build stored every directory on the hint's paths again regardless, which made garbage and so further hints.
- **Fetching in the background** was not built, as there was no read to hide. It would help a host whose cache lacks the hinted packs: a rewrite reads serially, for up to 2 s.
- **Preparing the whole rewrite in the background** was not built either. The last row says that it would not lower this p99.
- **No result:** 16 rows per command, `GOGC=800` on the leader, no orphan listing, no `rmdir` after a delete, and the store in memory.
  That VM's CPUs waited 125 to 1,277 s for their host in each pair of runs, and repeats on a shared machine were as noisy.

## Result

875047d and b0d46a4 alternately, 60 s each, on an otherwise idle VM. These are the benchmark's own figures, which include the first sixth.

| Seed | Old p99, idle then collecting | New p99 | Old p50 | New p50 | Uploaded, old then new | Store over live |
|---|---|---|---|---|---|---|
| 1 | 19.8, 37.3 (+89%) | 18.0, 26.7 (+49%) | 8.9, 12.0 | 9.5, 11.6 | 292, 209 MB | 1.28, 1.18 |
| 2 | 28.0, 38.1 (+36%) | 20.7, 34.4 (+66%) | 10.9, 13.8 | 10.5, 13.1 | 459, 388 MB | 1.28, 1.19 |
| 3 | 25.1, 40.1 (+60%) | 16.2, 40.3 (**+149%**) | 9.5, 12.4 | 8.8, 11.1 | 292, 199 MB | 1.29, 1.19 |

The idle p99 fell in all three pairs, and the collecting p99 in two. The last run had the longest wait for the VM's host, 8.8 s against 1 to 4.6 s.
The tail is longer here than in the runs of 18 s, and its phases were not timed on an idle machine.

What the changes cost elsewhere, old then new. The first two rows are three alternating runs on a shared machine at load 12 to 140.

| Measure | Old | New |
|---|---|---|
| Checkpoints freed a second, `gc --retained 10000` | 3,493, 3,440, 3,445 | 3,310, 3,391, 3,469 |
| Import of 50,000 files in ms, median (slowest) of three | 470 (677), 507 (710), 524 (719) | 531 (803), 534 (799), 504 (782) |
| Peak memory of those imports | 398 to 421 MB | 340 to 367 MB |
| `TestSpaceUnderKeepLast` | 1.37 | 1.39 |
| `TestSpaceUnderAChainOfDeletedParents` | 1.45 | 1.45 |

The slowest import of each run is 9 to 19% slower. A stack gives less cache locality than the [per-core pool](write-path.md) did.

## Bottleneck and floor

What remains is contention for the one disk and for the leader. With no hint at all, the median rose by 14% and p99 by 30%, or 4.7 ms, in a run of 18 s.
That is the floor for any change to the writer on this machine, where 10% is 1.5 ms. A store on other machines would take the deletes off the layers' disk, and its
latency would raise the baseline. Neither that nor the default schedule of one cycle a minute was measured.
