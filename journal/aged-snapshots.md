# Keeping an aged snapshot fast to read

## Problem

After 10,000 commits to a tree of 50,000 files, time to ready was 1.87 times that of a fresh import at p99 (1.10 s against 0.59 s) and 1.61 times at p50.
The target is 1.5. After 1,000 nested forks it was 1.39 and 1.02. These are single runs with 25 ms of store latency, at a load average of 80 to 120.

Small subtrees were already rewritten at 6 extents, and their extents are fetched in parallel, so they cost one round trip at any age.
The large directories above them were the cause. Each commit leaves the ones on its paths in its own pack. Their parent's layout kept only the
three longest extents and its own node, so a job found most of them one at a time.

## Options

| Option | Verdict |
|---|---|
| Walk all large directories in the background at mount | Not built. Every host would fetch a 16 KiB block for each directory that any commit has touched |
| Longer layouts alone | Not built. The root would need an extent for each commit that still has a live node, and the format allows 16 |
| Store all large directories in each commit | Not built. They take 9 MB at 2M files |
| Use all 16 extents, and merge the smallest runs as a size-tiered LSM tree does | Chosen (9fef7c9). No format change |

A merge is due when the root's layout names 8 packs of the writing workspace, or 13 in all. With a single threshold, one trunk commit in
a few would make the first checkpoint of every one of its forks repeat the same merge.

## Results

From `go test ./internal/prefetch -run Aged -v -aged.files 50000 -aged.commits 10000`: means of 30 jobs, each alone on a cold host, on a simulated clock.

| | Round trips | MB a job | Upload for each commit |
|---|---|---|---|
| Fresh import | 16.1 | 3.1 | |
| Aged, before | 27.5 | 4.1 | 46.5 KB |
| Aged, merged | 16.8 | 4.4 | 57.3 KB |

With 20,000 files and 1,000 commits, round trips fell from 25.0 to 20.2 (fresh: 20.0), and the upload rose from 26.5 to 28.7 KB.
On a cluster the ratios (p50, p99) were then 1.62 and 1.13 at load 70, 1.66 and 1.87 at load 130, and 1.23 and 1.13 on a quiet VM.
Load hides the gain, and the first cluster figures above were taken while another program dropped the page cache, so only the simulation isolates it. The median commit took 12 ms before and after.

An import of a directory lists every entry and so had no origin, which had silently turned off all rewriting for it. It now declines to
reuse scattered subtrees and merged nodes.

## What remains

The hosts of this storm fetch most of the snapshot, and an aged one costs more to fetch:
153 MB in 3,889 store requests, against 64 MB in 585. A frame stays whole while any of its files lives, and a pack of 50 KB is read in blocks of 16 KiB.

Rewriting small subtrees at 3 extents instead of 6 cuts a lone job's bytes from 1.39 to 1.15 times those of a fresh import, but raises the
upload of a commit from 57 to 88 KB and saves only half a round trip. Every checkpoint would pay for it, so the threshold stays at 6.
