# An EROFS image as the lower layer

Status: built, measured and removed. "Add an EROFS image writer, and a benchmark against FUSE" has the code, and "Remove the EROFS image writer" deletes it.

## Problem

On 600 daemons the generated storm has a ready p99 of 1.9 s, and no hot set can predict its jobs. [Tuning FUSE](cold-read-cost.md) leaves a cold job at three times a warm one.
The kernel reads an EROFS image with no daemon, so an earlier prototype had bounded such jobs. It had not counted what a host must do before the first of them.

## What was built

The writer is 300 lines over `snapshot.Reader`, so it verifies every byte. It first plans the image from the tree's nodes alone: all inodes and directories, then the files in path order, in blocks of 512 bytes.
Any range can then be produced on demand. That allowed three designs:

- **A stored image.** The whole image is written to a file, which the kernel mounts.
- **A lazy image.** The image is one file of a FUSE mount, and the daemon decodes the ranges that the kernel reads. Nothing is fetched or stored ahead, and no byte escapes verification.
- **A hot image.** It has only certain paths, and lies above today's FUSE mount in the overlay. I gave it exactly the paths of the measured job, which no real hot set has.

A test compared the stored and the lazy image with the FUSE mount, entry by entry. The benchmark ran each job through a new overlay on cold dentries, with the packs in memory, and checked every result.
It has no network and no fork. All of it ran on Linux 7.3 only.

## One job

The generated job reads 1,000 of 200,000 files. These are medians of 11 jobs, on two cores of an idle VM, in three runs. The VM's processors were withheld for 4.5 s of the second run.

| Lower layer | Wall, ms | CPU of job + daemon, ms | Requests |
|---|---|---|---|
| FUSE, as in the product | 77, 96, 83 | 26 + 58, 37 + 73, 29 + 57 | 273 |
| Stored image, in the page cache | **21, 29, 22** | 22 + 2, 30 + 3, 23 + 2 | 0 |
| Stored image, data on the disk | 29, 76, 31 | 25 + 2, 45 + 4, 28 + 2 | 0 |
| Lazy image | 45, 140, 59 | 29 + 30, 64 + 78, 35 + 36 | 186 |
| Lazy image, metadata in the page cache | 41, 56, 48 | 27 + 27, 35 + 41, 28 + 32 | 108 |
| Hot image | 37, 51, 43 | 28 + 12, 36 + 16, 31 + 14, after 15 to 19 to build it | 162 |

The daemon's 2 ms without a request are the benchmark's own start of the job. The recordings ran once, seven of each tool, at a load of about 90. Only large differences mean anything.

| Lower layer | `make`: wall; CPU of job + daemon, ms | Requests | `go list`: the same | Requests |
|---|---|---|---|---|
| FUSE | 822; 309 + 406 | 4,551 | 318; 92 + 201 | 647 |
| Stored image, in the page cache | 167; 141 + 3 | 0 | 50; 46 + 2 | 0 |
| Stored image, data on the disk | 282; 196 + 2 | 0 | 115; 71 + 1 | 0 |
| Lazy image | 545; 212 + 250 | 1,228 | 299; 99 + 174 | 519 |
| Lazy image, metadata in the page cache | 414; 197 + 216 | 618 | 287; 95 + 162 | 418 |
| Hot image | 791; 489 + 269, after 286 to build it | 3,675 | 198; 99 + 49, after 58 | 469 |

## The work before the job

For the generated tree of 2M files, twice, on the loaded VM:

| Step | Cost for each host and base |
|---|---|
| Fetch the trunk | 2.2 GB: 24 s at 90 MB/s, or 72 s where three daemons share that link. Its CPU time was not measured |
| Plan: read every node | 10.5 and 8.9 CPU-seconds, and 700 MB of heap, of which 271 MB is the image's metadata |
| Decode and verify the data, without writing it | 20.5 and 18.3 CPU-seconds |
| Disk | 8.7 GB beside the block cache, for as long as any layer uses that base |

On the idle VM a tenth of that tree took 2.6, 2.8 and 6.0 CPU-seconds, with the write. So a base costs at least 27 CPU-seconds, or **40 s on a daemon's two thirds of a core**. The fleet's whole fresh storm costs a daemon 3.4.

## The states

These rows are calculated from the two sections above. No storm ran on an image.

| State | Stored image | FUSE, measured on 600 daemons |
|---|---|---|
| Fresh | No host has an image for the first 40 to 72 s, and the storm lasts 30. Jobs either wait for that, or run on FUSE while the build takes all of their processor | p99 1.9 s generated, 5 s recorded |
| Wiped | The same, after the store has sent the trunk | p99 10 s recorded |
| Known trunk | **It wins the storm:** a generated job loses its 15 round trips and two thirds of its CPU time. A new host is ready 40 to 72 s later, in place of the seconds that a hot set takes | Recorded jobs on warm hosts: p99 0.54 s |
| Moving trunk | One changed size moves every later file, so a commit costs the whole build again, and a commit lands every 2 s. It needs a second kind of layer for the differences | A commit costs its changed directories |

A generated job saves about 55 ms of CPU time, so **an image repays its build after 500 unpredicted jobs on one host and one base.** A storm brings a host 8. An unpredicted `make` saves 520 ms and repays it after 52, but hot sets predict those.

**The hot image loses.** A directory of the image must merge with the FUSE mount's, or it would hide the other files. So every directory lookup, listing and missing name still reaches the daemon, and the overlay now looks in two layers.
`make` kept 81% of its requests and used more CPU time. Opaque directories would need all of their files in the image, and so a whole subtree's data.

**The lazy image is the design to continue with,** if the lower layer is ever replaced. It took 30 to 45% off the generated job's time in the two undisturbed runs, and a third to a half off `make`'s, with no predictor at all.
That is also its catch: the kernel's read-ahead missed the block cache 95 times in a generated job and 194 in a `make`, and each would be a round trip. It needs the layouts' prefetch. It also needs the plan, which would have to be made once by the importer and stored.

## Decision

FUSE stays. An image loses both headline states, and wins a known trunk only if that does not move. It also could not be made safe as a second lower layer without all of this:

| Subject | What integration needs |
|---|---|
| Inode numbers | `st_ino` is the inode's offset, so it differs between commits, and from the number that FUSE gives and that git's index holds. Each entry of the index would need a patch, or `git status` reads every file |
| Commits | A layer of differences with whiteouts, which the lower filesystem cannot produce by design; or a plan that keeps the offsets of unchanged files. Appending to a mounted image silently lost a file in the earlier prototype |
| Existing layers | With `index=on` a layer holds the lower filesystem's file handles, so it could never move between FUSE and an image, or between two images |
| Verification | The kernel returns the bytes of a damaged image file without an error. A stored image needs fs-verity, whose cost is in no figure here. A lazy image does not |
| Owners | An idmapped mount and a user namespace for each owner. The writer gives every inode to root |
| Holes | The writer stores zeros, so a sparse file takes its whole size, and the image ends at 2 TiB. It needs chunked inodes, and `SEEK_HOLE` from Linux 6.13 |
| Old kernels | Before Linux 6.12 an image needs a loop device |
| Everything that observes reads | Profiles, read meters, restore's views and git's filter all depend on FUSE requests for names |

## What went wrong

- The first image lost a few names. A lookup reads the last name of a directory block up to a NUL, whatever the directory's size says, and the next inode had followed that name directly.
- The lazy image first failed to mount with `ENOTBLK`. go-fuse negotiates passthrough by default, and the mount succeeded without that capability, which the product's connection does not ask for either.
