# Hot sets: loading what a trunk's jobs read before they ask

## Problem

On 600 hosts, 12% of a storm's jobs are a host's first. Each such host fetched, decoded and cached the same files while its job waited, and [profiles](profiles.md) helped only
once that job ran. They were also lost with their coordinator. On one host, a replay of another `make` before the storm had taken the slowest job from 651 to 91 ms.

The [common accesses](profiles.md#common-accesses-deleted) had been deleted for having no gain. They loaded from a host's second mount on, so beside its jobs and after the one that mattered, and
their replay triggered every population rule. A hot set differs in each of those: it loads before the first job, on idle processors, and exactly.

## Design

The coordinator counts which accesses jobs miss, and publishes the common ones through the [hints](hints.md). Every host keeps a cursor into that list for each frequent owner.
[The manual](../docs/design/profiles.md#hot-sets) has the rules.

| Question | Options | Choice |
|---|---|---|
| Replace the profiles? | Match against the published list on each host; keep both | Both. A profile serves a rare kind of job and a new owner, which a hot set must not load everywhere |
| Order of the list | By score; as the accesses became hot | The latter. It has the common ones first and each job's in their order, and it only grows, so a cursor is enough |
| Aging | By the time since the last miss; by displacement | Displacement, and a week for the whole set. The kernel hides the use of what is cached, so in a stable fleet the hottest accesses would expire first, just before the restart that needs them |
| A commit | Replay everything; compare the two trees along the hot directories | Compare. Unchanged files and directories keep their inodes, and need one lookup each in a changed parent |
| Priority | `SCHED_IDLE`; waiting between batches | Waiting. The requests of a load are served by the jobs' handlers, and a starved thread in the filesystem holds locks that jobs need. Neither was timed against the other |

### Owners do not share the kernel's caches

The owner is an attribute of the inode. An idmapped mount would share one inode among owners, but FUSE allows that only from Linux 6.12, and its requests then have no gid. The gid
is how a request is attributed to its mount, and the owner is also in the name of a layer's lower directory and in the bytes of `.git/index`. That was not built. Owners share the blocks on disk and
the decoded nodes, and a host fills the kernel's caches for up to four owners that return.

## Making the set exact

The recordings are 30 runs of `make` in Linux and of `go list` in Go's source. Together they read 4,451 files of 48 MB, and list 1,955 directories. Three hosts ran 60 jobs, and the table shows what a fourth,
which had no job, then loaded. Each row is one run, and includes the changes above it. The population rules also changed between the runs.

| Version | Files | MB | Inodes | Listings in the set |
|---|---|---|---|---|
| Misses, and each population as its whole directory | 6,623 | 63 | 22,900 | 903 |
| A confirmed prediction counts as a miss, and a population of a few names as those names | 9,935 | 88 | 17,100 | 1,982 |
| **Only the populated files that the job then looks up** | **3,444** | **34** | **7,800** | 1,965 |

- **Two predictors hid each other's evidence.** The second `make` got the first one's profile, and so never missed what would have made it hot. Half of the listings were missing.
- **Populations hide reads,** and hold twice what jobs use. Replaying only the misses would leave holes, and fanotify on every overlay costs every open. But each overlay has dentries of its own, which only its
  job creates, and `openat2` with `RESOLVE_CACHED` shows whether one exists without creating it. The checks cost a generated job about 10 ms of processor time. They run under the layer's mount lock, or an unmount could fail as busy.
- **Large files.** A profile had the first MiB of a file, and no page fault. Jobs that ran a toolchain from the tree read 36 MB, mostly beyond that. Reads are now recorded in parts of 512 KiB.

## What 600 hosts showed

One run of the first version, with three daemons on each two-core machine. It also had the changes to the peers and to the lower filesystem, so the times are not this change's alone.

| | Before | First version |
|---|---|---|
| Fresh, recorded: ready p50 / p99 | 0.30 / 15.4 s | 0.18 / 9.8 s |
| Generated: ready p50 / p99 | 0.34 / 1.8 s | 0.33 / 3.5 s |
| Daemons' processor time, fresh; generated | 2,800; 1,450 s | 3,500; 2,540 s |

The machines had no idle processor for the first 10 s. I had guessed three things wrong:

| Guess | Finding | Change |
|---|---|---|
| One job in 128 is worth loading, since a p99 is about one job in 100 | Generated jobs made 44 MB hot on each host, which then ran 5.5 jobs of 4 MB. A low threshold is also reached by chance, sooner or later | One job in 16, within a run of jobs that grows from 48 to 256 |
| A coordinator can take every job's misses | 17 of each daemon's 44 reports timed out, and a daemon loaded 188 predicted accesses, where one `make` has thousands | It takes 48 jobs at once, and then 12 a second |
| Pausing for seven times the preloading thread's own time leaves the jobs enough | The fetches, the handlers and the network were not counted, and three daemons shared the cores | Fetches and preloads both wait until fewer threads are runnable than the machine has cores. There is no separate pass of fetches |

An earlier pacer counted a step's waits as its work. At a load of 280 on 32 cores, a host then took 22 to 30 s to load 14 MB. Waits are now bounded, and a caller of `tine warm` ends them.

Two faults were found by reading. Any checkpoint that was forked eight times displaced the real trunk from every host, so trunks are now ranked by their forks. And each commit of a trunk with many hard links
reloads the whole set, since those inodes belong to one snapshot; that had no pause.

## The hot set's own gain, and the pacer's

An idle 32-core machine ran a fresh storm of 45 `make` and `go list` recordings, on Linux and Go's source alone. Four hosts with cores to spare took 25 jobs a second, in place of the rest of a fleet. Each variant had 15 hosts,
three on each core, and the same 50 jobs in 12 s, which is the fleet's rate for a host. Three variants ran side by side, and each cell has three seeds. The count of runnable threads is the whole machine's, so it never
held a load back here. The fetch of a whole small snapshot was turned off, since a large trunk has none.

| Run | Variant | Ready p50, ms | Slowest, s | Daemons' processor time, s |
|---|---|---|---|---|
| A | No hot set | 591; 276; 268 | 5.4; 2.9; 1.8 | 24; 18; 16 |
| A | **Paced, as shipped** | 424; 280; 174 | 4.5; 2.4; 1.3 | 39; 23; 22 |
| A | Paced only by the host's own jobs | 447; 304; 184 | 4.6; 2.4; 1.2 | 39; 22; 22 |
| B | Paced only by the host's own jobs | 217; 230; 267 | 1.2; 2.8; 1.4 | 26; 22; 23 |
| B | Not paced | 131; 145; 150 | 3.2; 2.4; 3.0 | 22; 19; 20 |

- **In a fresh storm on crowded cores, a hot set takes 17 to 27% off the slowest job, for 34 to 61% more processor time.** It is not loaded before most hosts' first jobs come.
- **Not pacing is a real trade-off.** The median falls by 37 to 44%, and the total work falls too, since an exact load replaces the jobs' own speculation. But the slowest job took over twice as long for two of three seeds.
  The main number is a p99, so the pacer stays.
- The pause for a batch's own wait for a processor showed no effect, at a factor of 4, 1 or 0. It stays only for CPU-bound jobs in a CPU set, which this did not measure.
- In six earlier runs the fetch of the whole snapshot was on. It then cost each host that was not yet warm about 55 MB, just while its cores were full, and the paced hot set gained nothing: the slowest job took 1.7 to 5.3 s with it
  and 1.4 to 4.7 s without. That rule applies to snapshots of up to 128 MiB, and does not yet look at the processors.

A job's own part of the hot set is now loaded at once, and only the rest is paced: see [crowded-storms.md](crowded-storms.md).

## Other tools

These 18 recordings played no part in the design: Python imports, Perl modules, g++, tsc, ESLint and rg, on 18,000 files. Half of them trained the set, and the other half were measured. Six hosts ran 40 jobs in 5 s, on one machine
**at a load of 76 to 210**, so only the direction counts. The two states alternated, with three seeds.

| | Wiped | Known |
|---|---|---|
| A host's first job, p50, ms | 741; 627; 565 | 174; 138; 203 |
| Slowest job, ms | 2,070; 2,180; 1,020 | 699; 566; 428 |
| From a host's start until it was warm, s | | 5.0; 3.1; 3.6 |
| Processor time of a host until then, with its start and its share of the trunk, s | | 1.7; 1.3; 1.6 |
| Processor time of all daemons, s | 11.5; 11.1; 12.8 | 19.6; 17.1; 18.0 |

So the work is moved and not removed. A short storm uses only part of what its hosts have loaded.

## Following commits

A commit every 2 s changed five hot files of the first recordings. A host with no job repeated 860 accesses for each, and used 0.95 s of processor time in ten commits, against 0.69 s without a hot set.
That is 13 ms more for each commit, or 0.65% of a core, before the pause that begins after a minute with no job.

## What stands in the way

A fresh storm's first jobs cannot be taught. With these recordings a host needs about 1.5 s of processor time to become warm on the test machine, and the fleet's cores are two to three times slower and shared by
1.5 daemons each. So the fleet needs several seconds of all its cores, however the work is ordered, and 167 jobs arrive in each of them while a p99 leaves out only 50. That state needs
a cheaper cold read, or lead time. The known trunk has the lead time.
