# Frames, levels and dictionaries

## Problem

The first builder compressed small files together in frames that ended at a directory boundary after 48 KiB, or anywhere after
128 KiB, with zstd's default level. All three were guesses. A larger frame compresses better, but a job that reads one package
fetches and decodes whatever shares its frames.

`go test ./internal/pack -run - -bench Layout -benchtime 1x [-tree DIR]` measures it on the files of at most 256 KiB. A package is a
largest subtree of at most 1 MiB, or the files of a directory above those. The trees are the generated one of 50,000 files and Go 1.26's
`src`. Byte counts are exact. Speeds are CPU time from single runs on a loaded shared machine, and vary by 2x between rows that
should be equal, so they rank the levels and nothing finer.

## The unit of compression

Default level. Each cell is generated / Go. A package's own files are 206 / 167 KB on average.

| Minimum, maximum (KiB) | Stored MB | Fetched KB a package | Decoded KB a package |
|---|---|---|---|
| Each file alone | 56.9 / 25.5 | 64.1 / 51.3 | 206 / 167 |
| Each file alone, with a dictionary | 48.6 / 22.9 | 54.8 / 46.2 | 206 / 167 |
| 0, 128 | 47.3 / 21.0 | 55.8 / 47.1 | 215 / 184 |
| 8, 32 | 48.1 / 22.4 | 59.1 / 50.2 | 224 / 185 |
| **8, 128** | 47.0 / 20.9 | 59.8 / 51.4 | 232 / 200 |
| 16, 64 | 47.0 / 21.6 | 61.3 / 54.2 | 237 / 203 |
| 16, 128 | 46.7 / 20.8 | 62.4 / 55.9 | 244 / 217 |
| 48, 128 (before) | 45.9 / 20.7 | 70.9 / 66.2 | 280 / 251 |
| 48, 128, with a dictionary | 44.8 / 20.1 | 69.1 / 63.9 | 280 / 251 |
| 128, 256 | 45.0 / 19.9 | 91.3 / 89.8 | 368 / 349 |
| 512, 1024 | 43.9 / 19.0 | 187.8 / 217.9 | 778 / 862 |

The guess of 48 KiB was wrong: it made a package fetch more than no grouping at all. Nearly all of the gain comes from
compressing one directory's files together, and little from joining directories. The minimum is now 8 KiB (bfcd8d5): 16 to 22% fewer bytes
a package, for 1 to 2% more in the store. A minimum of 0 fetches 7 to 8% less again. It was not taken because a batch of the builder is
one frame, so a tree of one-file directories would get neither compression nor batching; that is a judgement, as neither tree is of that kind.
The maximum stays. Lowering it to 32 KiB saves 1 to 2% of the fetch and costs 2 to 7% of the store.

The cache rounds each fetch to blocks of 16 KiB ([block-size.md](block-size.md)), so the gain on the network is smaller than these
ratios. The effect on time to ready was not measured.

A dictionary of 110 KiB, trained on 1,000 files of the same tree, lets single files match the best frames on fetched bytes, with 3 to 10%
more stored. It decoded at 340 to 400 MB/s against 750 to 1,100, and a cold host would need one more dependent fetch, of two packages' size,
before its first read. Every pack would also keep a dictionary alive for the collector. Rejected.

## The level

Frames of 48 to 128 KiB. Speeds are the range over all frame sizes and both trees.

| Level | Stored MB | Encoding, MB/s a core |
|---|---|---|
| Fastest | 48.1 / 22.0 | 130 to 220 |
| **Default** | 45.9 / 20.7 | 70 to 200, mostly near 100 |
| Better | 44.6 / 19.9 | 35 to 60 |

A snapshot is written once and read by thousands of jobs, so 5 to 6% more bytes on every read is too much to pay for a faster import.
"Better" gains 3 to 4% for twice the CPU, where compression is already the largest cost of the [write path](write-path.md). The default stays.

## Directory nodes

| | Generated | Go |
|---|---|---|
| Nodes, and those that compression shrinks by a sixteenth or more | 5,706, 3,687 | 1,341, 528 |
| Raw / stored | 4.45 / 3.69 MB | 0.96 / 0.71 MB |
| Encoding / decoding a node, wall time under load | 84 / 1.9 µs | 27 / 1.5 µs |

[snapshot-format.md](snapshot-format.md) expected nodes to gain little, being mostly digests. They gain 17 to 27%, and are almost free to decode, so
they stay compressed. The encoding runs in the builder's one serial stage.

## Not measured

The constants of `snapshot/layout.go`: 256 KiB for a complete layout, and 8 KiB for a gap that is fetched rather than skipped.
