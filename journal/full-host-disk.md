# A full host disk under sparse images

## Problem

A volume accepts a write when it has free blocks of its own. Its image needs a host block only at writeback, seconds later. If the
host has none, accepted data is lost, and a failed journal write stops the volume. Allocating 500 images of 64 GiB is no option.

The first design, below, narrowed that window and called the rest a limit. The fault suite hit it in 9 of 98 full disks, and it breaks
the promise that only a discard removes local changes. `TestLargeWriteSurvivesDiskFilledByAnotherProgram` and
`TestAcceptedWritesSurviveFullDiskWithNoManager` fail on that design (3002f75) in 9 of 9 runs.

## First design: limits, preallocation and a ballast

Each volume's limit (`reserved_clusters`) was its usage plus the host's free space, less a margin and all accepted but unwritten data.
That stops Tine's own writers. Data under writeback is neither delayed nor allocated; leaving it out overran a 256 MB disk in 2 of 5 runs.
Against another program, with a job that edits small files and fsyncs, each step was added because the one before failed.

| Step | Result |
|---|---|
| A ballast file, released as free space nears zero | 8 of 8 failed: an ext4 writer lingers near zero, and takes what is released |
| Release it only just before a flush. Make allocation first-fit, and preallocate the journal, the inode table and the start of the data area | Passed 16 of 16, and failed 12 of 24 on a busier machine |
| When the disk is full, refuse all allocation, not just growth | 0 of 24 failed with a gradual fill, and 13 of 24 with one `fallocate` |
| Also preallocate after the image's last data, and at the start of the next block group | 0 of 24 failed, until a write exceeded the reserve: 1.1 MB did |

Wrong guess: that ext4's allocation can be predicted. It leaves a block group early, and large files skip ahead.

## Options for a guarantee

A guarantee needs blocks that are allocated before the write is accepted, and an allocator that can use no others.

| Option | Why not |
|---|---|
| A larger ballast | Releasing it is not atomic against a competing writer |
| Move blocks from a ballast into the image (`EXT4_IOC_MOVE_EXT`) | Atomic, but needs to know where the volume will allocate |
| A fully allocated volume that grows online | The simplest, with no second journal. But no space is shared: a writer at 1 GB/s needs 250 MB to outlast a 250 ms stall of the daemon, which is 125 GB for 500 mounts. With less it gets `ENOSPC` on an empty disk. It cannot shrink either |
| Block the writer until its blocks exist | device-mapper's thin pool and ublk could; the test kernel has neither. fanotify's permission events put the daemon in every job's path |
| The host's reserved blocks, or a project quota | Root ignores the first, the second reserves nothing, and both change a filesystem that is not Tine's |
| An outer filesystem that prefers allocated blocks and overflows into holes | ext4 has no such preference |
| **An outer filesystem with a mask** (dcf052c) | Chosen. It costs a second journal |

Only the last was built. `backing.img` is ext4, as large as the disk. A file inside it holds every block that is a hole. To grow, the daemon
allocates the host blocks under the mask's tail and then truncates it. To shrink, it extends the mask, syncs, and punches out whatever blocks
that got. No resize is involved, and a crash between the steps only wastes space. The ballast and all prediction are gone.

- **Shares.** Giving each volume all of the free space was harmless while that was the whole disk. With a few gigabytes it would lose data on an empty disk,
  as soon as two writers outran a paused daemon. So each gets an equal share. While the disk has room the share is at least an eighth; see [the limits](../docs/layers.md#space).
- **Churn.** A job that writes and deletes grows its image without growing its usage. Volumes are now mounted with `discard`. A sync after
  three edits took 7.0 and 8.1 ms with it, and 7.8 and 7.8 without.
- **Journals** are written at the limit too, so each layer has 18 MiB reserved.
- **Holes come back** through a discard, through ext4's zeroing of short extents (a loop device punches for that), and through a sparse copy. The first two are
  switched off, and start-up allocates all that is outside the mask.

## What it costs

A quiet 32-core VM whose disk is ext4, three alternating runs of 3002f75 and 57e1198; ranges over the runs. The second also has the
single commit of [write-path.md](write-path.md#syncing-the-layer), without which a sync takes about 1.4 times as long.

| | Before | After |
|---|---|---|
| Fork at 50 a second, p50 / p99 | 7.2–7.7 / 11–56 ms | 7.2–7.9 / 40–54 ms |
| Unmount, p50 | 10–12 ms | 15–16 ms |
| Sync of three edits, p50 | 1.3–1.6 ms | 2.2–2.5 ms |
| Checkpoint at 100 a second, p50 / p99 | 7.8–9.7 / 22–29 ms | 9.1–9.7 / 23–26 ms |
| A job's write of 4 KiB with `O_SYNC` | 1.1–1.2 ms | **2.4–2.8 ms** |
| A job's write of 3 GB, with `fsync` | 0.3–1.8 GB/s | 1.4–1.7 GB/s |
| Creating 20,000 files / their checkpoint | 0.73–0.77 / 1.1–1.3 s | 0.81–0.96 / 1.2 s |
| First `tine dev up` | 0.45–0.48 s | 0.70–0.76 s |

Each flush of a volume is a commit of the outer journal, which flushes twice: 402 flushes for 201. A host that needs faster `fsync` mounts a filesystem
of its own at `layers/`, and has no outer one. `journal_async_commit` would save one flush. It was not tried, because a power loss could then leave
another volume's old blocks in a journal, and all volumes have the same checksum seed.

One quiet run of `BenchmarkForks` had a mount p99 of 15 ms, against 2.5 ms earlier on a loaded machine; the cause was not found. The guard now runs every
20 ms instead of 50, and 500 idle layers take 4.3% of a core instead of 2.5%.

On a loaded machine: the mask of a 252 GB disk takes 0.3 s to make, once, and that of 2 TiB about 3.5 s. A cluster of 50 hosts held 13 GB while it ran,
and 3.7 GB and no loop device after `tine dev down`. `dd` wrote 3 GB beside 30 other mounts with no `ENOSPC`, at a load average of 130.

## What broke on the way

| Finding | Cause | Fix |
|---|---|---|
| The end-to-end tests filled the development machine's disk | Dozens of daemons each saw 47 GB free, and took 2.3 GB at once. A floor of 1 GiB for the headroom kept them from yielding | A step of growth takes at most 1/128 of the free space, the floor is 256 MiB, and local clusters bound their hosts' headroom |
| An empty `backing.img` took 584 MB | This kernel's default for `reserved_clusters` is 512 MiB, all outside the mask | It is set to 4 MiB |
| Four violations in the first strict fault run | A restore met the full disk, could not delete its intent either, and answered that it would finish. The retry met `ENOSPC` again, did delete the intent, and left the mount half restored. Probably the ballast had let the deletion succeed at once | `no_space` keeps the intent, unless the layer is at its own quota |
| One of 50 hosts logged a full disk with about 30 GB free | Probably a burst of mounts, whose reserves used up the headroom before it had grown | While the disk has room, reserves take at most half of what is allocated |
| Without the ballast, a capture had nowhere to spool | | On `ENOSPC` it copies up to 64 MiB in memory |

Ten rounds of `tine-fault run --faults host-full-disk` (seeds 9100 to 9109, dcf052c), with a filler that retries, then had 350 faults, 50,987 checkpoints and no
violation. Four rounds that mixed it with power loss, kills and old disks (seeds 9200 to 9203) had 172 faults and none. The package's full-disk and power-loss tests also passed once with XFS as the host's filesystem.

A faulty disk can still fail a write. By default ext4 would drop that data and go on, and a checkpoint could publish zeros. With
`data_err=abort` the volume stops, and after a remount it is as after a power loss (`TestFailedWritebackStopsAtLastCommit`).
