# The speed of imports and checkpoints

## Problem

On 8 cores with a cold page cache, an import of 2M files took 74 to 90 s against a target of 60, and used under 4 cores. A profile of a
warm import put 57% of the CPU in zstd's match search, 19% in the kernel and 2% in SHA-256.

## Roofline

For 2M files and 8 GB, with the costs of this machine, an AMD EPYC VM:

| Work | CPU seconds |
|---|---|
| zstd at about 100 MB/s ([pack-layout.md](pack-layout.md)) | 80 |
| SHA-256 at 1.2 GB/s | 7 |
| The kernel: stat, open, read, stat and close of each file, and writing 2 GB. Scaled from the runs below | 25 warm, 120 cold |
| Total, and its time on 8 cores | 112 and 14 s warm; 207 and 26 s cold |

So the cores allow twice the target even when cold. But a cold import is over 2M small reads, and 60 s needs about 37,000 a second,
which a disk gives only to a deep queue. One goroutine listed all 226,000 directories, each with reads that it waited for.

## What each change gains

300,000 generated files on ext4, on a direct-I/O loop device that is mounted afresh for the cold import. The whole cluster ran on 8 cores of
an otherwise idle VM, with the embedded store. Each row is the old code with that change alone. Three rounds, all shown, in seconds.

| | Cold | Warm | User CPU, warm | Peak memory |
|---|---|---|---|---|
| Before (0c7708e) | 25.7, 16.7, 14.2 | 4.3, 3.9, 3.1 | 22.5, 21.7, 17.5 | 206 MB |
| 16 workers list directories ahead of the build (e2f7e47) | 11.7, 12.3, 11.2 | 3.1, 3.5, 3.1 | 16.8, 19.7, 16.9 | 206 MB |
| Encoders in a `sync.Pool` (ae950bf) | 17.1, 16.1, 14.5 | 2.7, 3.1, 2.9 | 13.0, 15.1, 14.3 | 239 MB |
| 128 batches in flight instead of 16, in pooled buffers (ffe093b) | 14.8, 14.6, 14.7 | 2.5, 2.6, 2.5 | 14.4, 15.9, 15.3 | 279 MB |
| All three | 9.9, 9.1, 9.6 | 2.3, 2.4, 2.2 | 12.7, 13.9, 12.9 | 367 MB |

The VM waited for its host during the first round's first two rows, so 14.2 and 3.1 are the fairest baseline.

- **Listing ahead** is the only change that helps a cold import by itself. Workers always take the directory that the build reaches
  first. A plain queue would spend its budget on the root's later children, which are needed last.
- **zstd's own pool** is a channel, so it hands out its encoders in rotation and each frame starts with 1.3 MB of hash tables that another core
  used last. A directory's node also queued there behind whole frames. On the loaded development machine this change gained
  nothing measurable, and was nearly dropped.
- **Batches are stored in order**, so one with a large file stalled the 16 behind it.

Warm, the import now keeps 7.3 of the 8 cores busy, and is at the roofline for this level of compression. Cold, it uses 4 cores and reads 31,000
files a second, which scales to 64 s for 2M files: **the target of 60 s is not shown to be met**. The loop device may be the limit
there; its own rate was not measured. These runs predate the smaller frames of bfcd8d5.

An import of 50,000 files, warm, on the loaded 32-core machine, fell from 0.84 to 1.07 s to 0.57 to 0.91 s over six runs each.
One import of 2M files with all changes peaked at 581 MB, against 360 MB before, and gave the same digest. Its 192 s say nothing: the load average was 155 to 245.

## Many new files

`tine bench bulk`, 20,000 files and 300 MB, takes 1.2 s on a quiet machine, and 2.6 to 3.4 s at a load average above 110. There the capture took 0.14 to 0.7 s,
the build 0.8 to 3 s, and the layer's sync beside it 2.3 to 3.1 s. The loop devices' queues were nearly empty: the limit is the kernel's one flusher thread,
which allocates blocks file by file. The disk wrote as many bytes in 0.4 to 0.7 s. Nothing below was kept; each is a sync of 20,000 files on the loaded machine.

| Tried | Seconds | Write requests |
|---|---|---|
| `syncfs` | 1.8 to 2.6 | 6,000 |
| With ext4's per-CPU preallocation for small files | 2.2, 2.5 | 5,500 |
| With no writeback throttling | 2.1, 2.7 | |
| With `mq-deadline` on the loop device | 2.1, 2.5 | 3,600 |
| `sync_file_range` on each file first, from 4 / 8 threads | 2.1 to 3.2 / 2.0 to 4.0 | 21,700: each call submits its own request |

## A small checkpoint

An edit of one file in the generated tree stores 12 KB, nearly all of it the 5.4 directories above the file, and 14 KB in Go's source.
Each entry of those directories has a digest of 32 bytes. Only smaller leaves would cut that, and they are part of the digest, so it stays.

Against a bare PUT and commit on the embedded store, at a load average near 130, two runs gave 1.8x and 2.0x at p50, and 2.3x and 1.9x at p99. **That
misses the target of 1.5x.** The difference at p50 was 8 to 12 ms. The daemon's CPU for one checkpoint is about 5 ms: 2.4 to build, of which 1.8 is zstd; 1.4 to
upload and cache; and 1.4 for the call, the capture and the syncs.

Tried and dropped: zstd's fastest level for nodes, whose tables are a fifth of the size. Storing the nodes fell from 1.25 to 0.9 ms of CPU a checkpoint, and the upload
grew by 3 to 7%. That is 2% of the latency, for a second pool of encoders.

On a quiet machine the ratio is 1.6x to 1.7x at p50 and 2.5x to 3.4x at p99 with 100 checkpoints a second, and 2.2x and 2.7x with 250. With `--store-latency 25ms` it is 1.14x and 1.23x, so the miss is 4 to 6 ms that only
a store of 2.5 ms shows. Timers in the daemon, at a load average of 13 and 100 checkpoints a second, in ms:

| | Capture | Build and PUT | Sync, beside it | Publish | Whole call | Bare PUT | Bare commit |
|---|---|---|---|---|---|---|---|
| p50 | 0.5 | 6.1 | 7.1 | 3.5 | 13.8 | 3.9 | 3.6 |
| p99 | 1.0 | 15.1 | 14.8 | 5.7 | 24.6 | 6.7 | 6.5 |

The floor of this design is the capture, the sync's four flushes and the commit: 11.1 ms there, or 1.4x. Of the 24 slowest builds, 13 were a mount's first or
second, and only one was large. The guess is that those read their directories from the store.

## Syncing the layer

`syncfs` writes metadata in place besides the journal, sometimes commits twice, and waits for excluded files. A checkpoint of up to 256 files now writes back
only those, and commits once (4300ae3). If one of them has moved since the capture, it falls back to `syncfs`. Three edits, alternating, on the loaded machine:

| | Mean of 100, four runs | Write requests | Flushes of the disk |
|---|---|---|---|
| `syncfs` | 9.1 to 13.0 ms | 14 | 4.6 to 5.0 |
| Writeback and one commit | 7.0 to 8.1 ms | 9 | 4.0 |

Four flushes are the floor for two journals. Not built: publishing while the sync runs. A power loss in between would fence the mount, and the sync
outlasts the build by only about 2 ms.

## Memory

One build holds at most 128 batches of 384 KiB, 12 windows of 4 MiB, and 12 packs of 8 MiB. A host runs up to 64 builds and has no
budget across them, so many bulk checkpoints at once can take several gigabytes.
