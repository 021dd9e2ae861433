# The benchmark's tree generator

## Problem

Every read figure depends on the tree: file sizes set the FUSE requests per byte, directory fan-out the lookups per file,
and compressibility the bytes on the network. A storm on 600 machines must also check every byte, and those machines
cannot each hold an 8 GB copy. So the tree has to be realistic and a pure function of (seed, file count).

The targets are prototype figures: a median file of 1.4 KB, a mean of 4 KB, a heavy tail, and about 3.8x compression.

## Calibration

"3.8x" says nothing until the unit of compression is named, and the pack format was still choosing between single files,
64 KB frames and dictionaries. A generator that compressed 3.8x per file, or only in large blocks, would have decided that
choice by accident. So real trees were measured at three granularities (zstd default level, files in path order, the first
250 MB of files under 4 MB), and the generator was fitted to all three.

| Tree | Files | Size p10 / p50 / p90 / p99 | Mean | Depth p50 / p90 | Name / path length | Files per directory, p50 / p99 / mean |
|---|---|---|---|---|---|---|
| Go 1.26 distribution | 15,036 | 246 / 1,081 / 14,408 / 118,419 | 15,464 | 3 / 6 | 14 / 38 | 2 / 95 / 9.9 |
| Go module cache | 9,341 | 287 / 3,038 / 23,022 / 278,396 | 22,055 | 5 / 6 | 15 / 63 | 3 / 70 / 6.6 |
| /usr/include | 7,911 | 1,031 / 4,904 / 36,165 / 109,792 | 14,470 | 3 / 7 | 11 / 38 | 4 / 160 / 14.3 |
| Generated, 50,000 | 49,889 | 237 / 1,433 / 8,245 / 36,933 | 4,446 | 4 / 6 | 17 / 61 | 5 / 59 / 9.2 |
| Generated, 2M | 1,996,047 | 235 / 1,419 / 8,274 / 35,834 | 3,963 | 5 / 7 | 17 / 67 | 5 / 58 / 8.8 |

| Compression | Per file | 64 KB blocks | 1 MB blocks | Files under 16 KB: per file / 64 KB blocks |
|---|---|---|---|---|
| Go 1.26 distribution | 3.58 | 3.87 | 4.42 | 2.53 / 3.65 |
| Go module cache | 2.97 | 2.94 | 3.27 | 2.90 / 4.11 |
| /usr/include | 4.26 | 4.76 | 5.80 | 3.13 / 4.57 |
| First attempt: 30% repeated statements, Zipf identifiers | 5.39 | 6.88 | 7.74 | 4.41 / 6.51 |
| 15% repeats, flatter identifiers, one retired per 2 statements | 3.76 | 4.55 | 5.03 | 3.24 / 4.39 |
| 10% repeats, 31 live identifiers | 3.59 | 4.32 | 4.70 | 3.16 / 4.22 |
| **8% repeats, one identifier retired per statement** | 3.22 | 3.85 | 4.16 | 2.86 / 3.80 |

The first attempt looked like source code and was wrong by 1.8x: it would have nearly halved every byte count in Tine's
favour. Real code introduces new identifiers much faster than I guessed. The price of the fix is speed: 299 MB/s a core fell
to 130 MB/s (both on a loaded shared machine), since more identifiers are drawn and fewer bytes copied. Writing 2M files
takes 30 s on 32 cores, of which three quarters is system time.

## Choices

- **Only the package list is in memory**, about 32,000 rows at 2M files. A package's files are regenerated from
  (seed, package index), and a file's bytes from its own seed.
- **SplitMix64 is written out** and a golden hash pins the output, so two builds agree on a tree.
- **Popularity is a separate permutation** of the packages. If hot packages were adjacent in path order, they would share
  pack blocks and flatter every read-ahead.
- 1.5% of files are incompressible, 2.5% are copies, 0.5% empty, 0.5% executable and 0.2% symlinks. With small files that
  collide, 7% of files duplicate another; the real trees had 2% to 26%.

## Where it differs from real trees

- The real trees' means are 4 to 5 times larger, because of binaries and test data. The generator follows the 4 KB target.
  At 50,000 files the mean varies by seed, since a dozen files hold up to a tenth of the bytes.
- Six languages share one vocabulary and one license header, so a trained dictionary may gain more than on a real tree.
  That was not calibrated: confirm any dictionary result on a real repository (`--tree`).
- Jobs read whole packages in path order, which is also the order of an import's packs. A compiler's order within a package
  differs, and it also lists directories and probes for missing files. `tine bench build` covers that with a real build.
- Commit sizes (Pareto, shape 1) and agent turns (two thirds touch one file) follow the prototype's description and were
  not fitted to a real history.
