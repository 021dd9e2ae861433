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
  as soon as two writers outran a paused daemon. So each gets an equal share. While the disk had room the share was at least an eighth, until [the change below](#allowances-for-many-layers).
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

## Allowances for many layers

With an eighth of the headroom each, more than 8 layers could accept more than was allocated. `TestManyWritersSurviveFullDiskWithStalledGuard`
(24 layers, a stalled guard, a filler) lost accepted data in 6 of 6 cases on that code. Three smaller holes had the same effect: the journals' reserve was capped at 1/32
of the disk, a burst of forks could leave it half unfunded, and a restarted worker granted again what layers that it had not opened yet still held.

The guard now keeps an account of every grant (4df4002). It lowers limits, measures again, and only then raises others, so it can die at any point. A fork waits for its
reserve. What remained to choose was how to divide the space without `ENOSPC` on an empty disk, since a writer fills the page cache at 3.5 GB/s.

`BenchmarkBulkWrites` has 28 writers a run: 512 MiB in six new and six idle layers in turn, then 128 MiB in 16 at once. The disk is a sparse ext4 image on a loop
device, which adds a third level of nesting, on a shared VM at a load of 5 to 40. Rows two and three are one constant changed in 4df4002, one run each.

| Option | Guarantee | Writers refused: 67 layers on 32 GB | 67 on 250 GB | 500 on 250 GB |
|---|---|---|---|---|
| An eighth each (before) | At most 8 writers | 0 of 84 | 0 of 84 | 0 of 84 |
| Equal shares | Any number | 28 of 28 | | 28 of 28 |
| Half equally, half by activity | Any number | 18 of 28 | | 5 of 28 |
| The same, with a dirty limit of 1/8 of the allowance (4df4002) | Any number | 0 of 84 | 3 of 224 | 0 of 84 |
| A dirty limit of 1/32 | Any number | 1 of 84 | 0 of 84 | 0 of 84 |
| **That, and a writer at half of its dirty limit counts as heavy** | Any number | 0 of 84 | 0 of 84 | 0 of 84 |

Not built: a sparse headroom while the disk has room, which a foreign filler breaks, and that is the fault to survive; and a fanotify permission event before a layer's first write,
which would block jobs on a paused daemon.

The earlier claim that this kernel cannot make a writer wait was half wrong. It cannot wait for space, but `strict_limit` and `max_bytes` of the loop device make it wait for writeback.
Writing 64 MiB took 19 ms with no limit, and 0.10, 0.4, 0.55 and 0.8 to 1.2 s with 16 MiB, 4 MiB, 1 MiB and 256 KiB. With the guard stalled, an idle layer among 67 on 250 GB lasts
0.3 s at 1/8 and 1.4 s at 1/32 (`BenchmarkStalledGuard`); 0.4 s on 32 GB, and 4.5 s among 500. The cause of the 3 refusals at 1/8 was not found: five of those eight runs
traced the guard, and had neither a refusal nor a late tick. Safety does not depend on the dirty limit.

| Medians of three runs, 250 GB unless noted | Before | After |
|---|---|---|
| 512 MiB in a new layer, among 67 / 500 | 0.13–0.14 / 0.15–0.16 s | 0.16–0.25 / 0.34–0.96 s |
| 512 MiB in an idle layer, among 67 / 500 | 0.14–0.15 / 0.15 s | **0.36–1.5 / 0.35–1.0 s** |
| 128 MiB in 16 layers at once, among 67 / 500 | 0.05–0.09 / 0.05–0.21 s | **0.25–0.83 / 0.64–0.80 s** |
| The same three among 67 on 32 GB | 0.13–0.15, 0.14–0.16, 0.04 s | **0.36–1.0, 0.36–1.0, 1.5–1.6 s** |
| Disk held by 67 / 500 layers / 67 on 32 GB | 15–16 / 21–22 / 2.8 GiB | 16 / 36 / 4.5 GiB |
| Create and mount at 33 a second up to 500, p50 | 0.4–0.6 and 0.8 ms | 0.5 and 1.5–1.9 ms |
| The same, p99 | 1.0–595 and 1.3–3.3 ms | 2.8–5.4 and 7.4–8.8 ms |
| Opening 500 layers after a restart | 0.17–0.20 s | 0.33–0.54 s |
| CPU of 500 layers in the 2 s after their forks | 6–7% of a core | 18–22% |

The last four rows are from 58f31de, in alternation with the old code; the final code's write times were taken after the old code's. The slowest single write took 2.1 s.
A throttled writer seems to sleep in steps of 200 ms, the kernel's longest pause. A wait was preferred to a spurious `ENOSPC`. Hosts with up to 8 layers have no dirty limit.

`TestAnotherProgramFillsTheHostDisk` failed once on the way: `df` showed 0, and the next write succeeded. The likely cause is that blocks which a shrink has masked and not yet
punched were free nowhere. The allowances now stay during a shrink (58f31de), and the test passed 9 of 9 runs at a load of 90. A minute of `tine-fault run --faults host-full-disk`
then had 38 faults, 14,961 checkpoints and no violation.

`TestGrantsOfUnopenedLayersAreKept` failed once under the race detector, and was right: a fork took its reserve from the grant of a layer that was not open, which nobody can lower.
A fork now counts those grants as taken.

## Rewriting with no guard

ext4 counts a deleted file's blocks as free at once, but reuses and discards them only after a commit (`ext4_mb_clear_bb`). Until then writeback takes other blocks, which are new to the image.
A running guard lowers the limit within a tick. With it stalled, both tests below stopped the volume in 3 of 3 runs, on disks with room.

- `TestReplacedFileSurvivesStalledGuard` deletes 600 MiB and writes until `ENOSPC`.
- `TestRepeatedRewritesSurviveStalledGuard` rewrites one file of 32 MiB with `O_TRUNC`, for which ext4 starts writeback at `close`. It failed within 1 s, with about 250 MiB unused.

Wrong guess: that the excess is at most what the layer holds. The second test shows that only the disk's speed and the commit interval bound it.

| Option | Result |
|---|---|
| A reserve equal to usage, with a mask for large layers only | Not built: no bound, by the second test |
| A shorter commit interval | Not built: it only narrows the gap |
| `data=writeback`, which discards and reuses blocks at once | Not built: a power loss could bring back a synced file whose blocks are gone |
| A volume that grows online | Not built: it cannot shrink, so an allowance could never move to another layer |
| **A mask file in each volume** | Chosen. Writeback that finds no block forces a commit and retries (`mpage_map_and_submit_extent`). Both tests pass |

The mask leaves the limit plus 1 MiB. `reserved_clusters` stays, for that 1 MiB and for refusing everything on a full disk. A layer's grant is now all of its unmasked free blocks, because an extension
of the mask has to lift the reserve for a moment. Blocks that enter the mask are punched out of the image, since the discard may come too late. A volume without a mask gets one when it is opened.

The steps, on a shared VM at a load of 40 to 100, one run each unless there is a range. The first four rows are `BenchmarkLifecycle`, where the old code took 1.0 to 1.1 ms to mount and 25 to 31 ms of CPU a job.

| Step | Result |
|---|---|
| Allocate 64 GiB of mask for each ready volume; resize it in the guard's tick | Mount 1.3 ms, but 110 ms of CPU and a create p99 of 140 ms, as the pool ran empty |
| Put the mask in the template; resize in the background, since a journal or a freeze can block it | 34 ms of CPU, but mount 8.2 ms, probably from reading the released groups' bitmaps |
| Release and mask 2.25 GiB in the pool, to load those bitmaps | Mount 2.6 ms, 40 ms of CPU, create p99 33 ms |
| Leave those 2.25 GiB out of the template's mask, so that the pool needs no read or commit | Mount 2.2 to 2.9 ms, 35 to 37 ms of CPU, create p99 0.8 to 1.2 ms |
| A volume no larger than its disk | The bitmaps of 64 GiB are 2 MiB an image, which `TestGrantsOfUnopenedLayersAreKept` missed on its small disk |
| Ignore the mask's fanotify events | Found by reading: a resize counted as activity, which changes the allowance again. Its gain was lost in the noise |
| No wait of 2 ms for lowered limits in a tick | Mount among 200 layers 4.6 to 2.7 ms; idle CPU 25 to 16% |

The dirty limit now follows the limit that a layer has, not the one that it is about to get. A raise is followed by a commit, so that the released blocks are usable at once.

| Old and new code in alternation, load 45 to 120 | Before | After |
|---|---|---|
| 512 MiB to the page cache, 1 layer, three runs | 0.15 s | 0.14–0.16 s |
| The same among 8 layers, with about 30 GB free | 0.15 s | **0.34–0.39 s** |
| 1.5 GiB with `fsync`, 1 / 8 layers, three runs | 1.1–1.3 / 1.2–1.4 s | 1.2–1.3 / 1.2–1.4 s |
| Writers refused in those six runs | 1 | 0 |
| Create / mount up to 200 layers, p50 | 0.42–0.45 / 1.7–2.0 ms | 0.53 / **2.7 ms** |
| Opening 200 layers after a restart | 0.15–0.24 s | **0.42–0.49 s** |
| 512 MiB in a new / an idle layer among 67, two and three runs | 0.44–0.68 / 0.34–0.38 s | 0.42–0.45 / 0.45 s |
| 128 MiB in 16 of those layers at once | 2.3–2.4 s | 1.4–1.5 s |
| Writers refused in those runs | 1 of 56 | 0 of 84 |

The slower burst is probably `ext4_nonda_switch`: the volume's free blocks are now really few, so ext4 allocates in `write`. 500 layers were not measured.
A minute of `tine-fault run --faults host-full-disk` had 33 faults, 10,978 checkpoints and no violation.

## What remains

- **Inode tables** were outside the limit and the mask until [inode-reserve.md](inode-reserve.md), which builds two of the rejected options together. With the guard stalled on a 128 MiB disk, creating up to 350,000 empty files stopped the volume in 3 of 3 runs
  (`TestEmptyFilesOnSmallDiskSurviveStalledGuard`). That test then passed only because such a disk's volumes had 65,536 inodes. There was no general bound:

  | Option, none built | Why not |
  |---|---|
  | A project quota on inodes | The right mechanism, but the test kernel has no quota format (`CONFIG_QFMT_V2`) |
  | A reserve for the whole table | 1 GiB a layer |
  | A bound through directory entries | An entry of 12 bytes gives an inode of 256, so each allowance would need 22 times its size |
  | Fewer inodes | A table that fits the 18 MiB reserve has 74,000, too few for one large dependency tree |
  | Adding block groups online, each with its inodes | A real bound, but the new blocks are unmasked until a second call, and a volume never loses a group |

- **A large `fallocate`** is refused honestly and loses nothing. Only a permission event could announce it. An idle layer's allowance is smaller than before, so the threshold is lower.
