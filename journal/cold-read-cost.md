# The CPU time of a cold read

## Problem

On 600 daemons the machines are CPU-bound while a storm's first jobs run, and the daemons take three times the jobs' share. At 97635acb one cold `make` created 35,000 inodes for the
4,800 that it uses, stored 4,000 files for 731, and fetched 45 MB for 9.6. A generated job cost the daemons 118 to 140 ms, against a target of 60.

## Method

`BenchmarkRecording` replays one recording through a new overlay and FUSE mount, with the packs in memory, and checks every result. `BenchmarkJob` does so for generated jobs.
A `make` recording has 731 reads, 3,819 lookups, 958 missing names and 1,508 listings. A `go` recording has 1,000 reads, four of them tool binaries of 50 MB in all.

Counts are medians of 5 to 7 recordings, and repeat within a few percent. Times in the next two sections are from a shared VM at a load of 30 to 150, where a core ran at about half speed
and equal runs differed by 20%. They show only large effects. [Results](#results) has times from an idle machine.

## What each change gains

A cold `make` with no profile, with the changes added in this order:

| Change | Inodes | Requests | Stored files | MB fetched | Job's CPU + daemon's, ms |
|---|---|---|---|---|---|
| Before | 35,492 | 4,959 | 3,952 | | 520 + 525 |
| A listing gives inodes only to subdirectories | 10,110 | 6,326 | 4,042 | | 324 + 430 |
| Also to names that the job looked up in other listed directories | 10,110 | 4,973 | 3,928 | | 278 + 384 |
| A crawl looks up sibling directories together | 10,327 | 3,966 | 3,986 | 44.7 | 299 + 400 |
| Population and listing credit need reads in order, soon after the listing | 10,129 | 4,567 | 866 | 16.7 | |
| A job that keeps skipping files populates only what it has half read | 9,788 | 4,551 | 292 | 16.9 | 258 + 388 |

A preload of the same recording, which is what each host pays for a [hot set](../docs/design/profiles.md#hot-sets):

| Change | Inodes | Requests | Stored files | CPU, ms |
|---|---|---|---|---|
| Before: it made the job's system calls, and triggered every rule | 35,409 | 3,708 | 4,870 | 835 |
| It triggers nothing, looks up a directory's names together, and stores the pages | 4,784 | 4,961 | 731 | 346; 323 |
| The listing of a directory serves its lookups | 4,784 | 3,347 | 731 | 256 |

| Other change | Gain by itself |
|---|---|
| The handler's own thread populates, and the whole scope precedes the reply | A generated job: 461 to 296 requests on two cores, and 140 to 112 ms of CPU with the job's |
| Nodes, stored files and whole chunks are decoded into pooled buffers | A cold `go`: 437 to 375 ms of the daemon's CPU. Page faults in the decoder had been 25 ms of that |
| A crawl remembers which subtrees it has walked, and with which budget | Its walks in a `make`: 87 to 41 ms |
| A file that has just got its pages is not stored again | Not measured alone. Before it, a host that ran jobs stored 14,390 files beside a hot set of 6,623 |
| A ballast of 64 MiB | 55 to 6 collections in a host's first storm, and 13 to 20 ms a job to 3 |
| Periodic tasks share their wake-ups, and `sysmon` has more slack, in the supervisor too | An idle host's three processes: 4.7 to 3.0% of a core, and 1,190 to 640 context switches a second |

### Looking up many names with one request

FUSE has no batched lookup. But a READDIRPLUS reply creates a dentry for each of its entries, and the kernel passes on an offset that is not in its cached listing. So the worker registers names
under a random offset above 2^62, and reads the directory there. An earlier prototype of listings without inodes had to invalidate the cached listing before it could list again, and used more CPU time
than before once listing credit was left. The private offset touches no cache, and also tells the worker's own requests from a job's, which had been a guess. Linux 6.1, 6.12 and 7.3 behave alike.

From the kernel's source as remembered, a cached listing that ends exactly at a page boundary gives the end of the directory for any unknown offset. That would only leave the names to single lookups.

## What failed

- **Releasing the Go processor before `epoll_wait` and `getdents`,** through `runtime.entersyscallblock`. I expected it to end `sysmon`'s polling and the waits for a free processor. In a storm the job hosts
  switched context 42,000 times against 34,000 without it, and both benchmarks were within their noise. The likely cause is that the runtime starts another thread to poll the network when the last processor is released.
- **Requiring order for fetches too.** With no data in the crawl, `make` missed the disk cache 127 times in place of 33. A miss costs a round trip, and an unused frame far less.
  Fetching a large directory's own files at its eighth read brought that back to 37, for 2 MB.
- **Dropping the rule that a dense directory predicts its siblings.** It saved `go` 430 of 3,740 stored files, and cost a generated job 27 of 283 requests. It now applies only to narrow directories and to jobs that skip no files.
- **Judging the order of reads by directory.** On saturated cores a job overtakes the population, or shares a package with another job, and its misses then look like skipped files. One overloaded storm had 3,174 READs on a host, against 1,763 before the rule
  on a less loaded machine. Only one job's own reads outside a population count now.
- **`go` still stores 2,400 files for 1,000.** It reads its sources in order, and its recording ends in the middle of many directories.
- **Letting a reply wait 8 ms for its population, in place of 3.** It saved 8% of a generated job's requests on the loaded VM, and nothing in the storms below, so it was reverted.

## Results

An idle 32-core VM ran 97635acb and 39b70462 alternately, three times each. The later commit also has the hot sets, following, bundles and the cheaper unmount, so these are not this entry's gains alone.
The storm is `tine bench storm --files 500000 --jobs 400 --duration 10s`, fresh and generated, on six job hosts. The target's own tree of 2M files was not run.

| | 97635acb | 39b70462 | Target |
|---|---|---|---|
| Ready p50, ms | 108, 75, 82 | 91, 89, 96 | |
| Ready p99, ms | 219, 154, 241 | 182, 179, 167 | 100: **missed** |
| Daemons' CPU time a job, ms | 156, 103, 115 | 95, 96, 100 | 60: **missed** |
| Context switches of the job hosts, thousands | 233, 222, 229 | 113, 114, 121 | |
| One host's LOOKUPs and READs, without its 5,400 listings | 8,238; 6,750; 7,002 | 4,140; 4,072; 4,230 | |
| `BenchmarkJob/ready/cold` on 32 cores: wall / CPU, ms | 76 / 121, 73 / 125, 77 / 122 | 64 / 81, 83 / 113, 81 / 103 | |
| The same on two cores | 54 / 72, 58 / 76, 63 / 87 | 65 / 69, 76 / 79, 75 / 81 | |
| An idle host with one mount, % of a core | 3.8, 3.6, 3.4 | 2.4, 2.3, 2.5 | 2: **missed** |
| A warm job through the API, over a bare volatile overlay saved by `tar` | 2.0, 1.9, 2.0 | 2.0, 1.9, 2.1 | 1.5: **missed** |

**The generated job is no faster, and a lone one on two cores is a fifth slower,** measured with the 8 ms delay. Its population no longer overlaps with the job's own work. The gains are in CPU time, and in recorded jobs.

The warm job is a Python script that forks, reads 1,000 files, edits three and saves. At 39b70462 those steps take 7.4, 17.3, 7.4 and 10.8 ms, against 1.4, 15.4, 0.7 and 4.7.
So reads are a tenth of the gap, and the rest is the fork's, the copy-up's and the checkpoint's durable writes, which the bare overlay mostly skips.

In another storm each cluster, with three job hosts, ran 70 jobs in 8 s on two cores, which nearly saturates them. The settings of 39b70462 ran at the same time, each on its own cores.

| Setting | Daemons' CPU, s | Context switches, thousands | Ready p50, ms |
|---|---|---|---|
| As committed, twice | 10.0, 7.8, 8.3; 10.7, 8.1, 8.8 | 69, 53, 64; 66, 53, 66 | 380, 240, 282; 557, 189, 550 |
| `sysmon`'s earlier slack, 250 µs | 12.3, 8.9, 10.2 | 111, 98, 106 | 1,950; 412; 754 |
| The default slack, 50 µs | 11.1, 10.6, 10.9 | 150, 137, 141 | 844, 957, 928 |
| No ballast | 10.7, 7.9, 9.2 | 63, 62, 66 | 970, 213, 571 |
| Four processors in place of eight | 9.9, 7.8, 8.6 | 62, 50, 57 | 464, 171, 354 |
| A reply delay of 3 ms | 9.4, 7.4, 8.8 | 67, 62, 60 | 298, 166, 343 |
| 97635acb, twice | 6.6, 7.0, 7.1; 7.0, 7.2, 6.9 | 94, 89, 88; 94, 88, 86 | 134, 145, 128; 147, 134, 149 |

Only the slack stands out from the noise. **The last row is better than all others.** It shared the machine with one cluster and they with six, so the comparison is biased, by an unknown amount. In a profile
of such a storm, reports for profiles and the follower's checks for an idle processor took 11% of the daemons' CPU time, and the populations as much as before.

## Roofline, and what stands in the way

A generated job's 1,000 cold files need about 12 ms for zstd and SHA-256, 6 for inodes, 6 for pages, and 140 round trips for its directories at about 55 µs: 32 ms. That is from profiles on the loaded VM.
The handlers take about 50 ms there. The rest of the daemon's time is spread over the Go scheduler, the peers' transport, the profiles, and the fork and unmount, and none of those is above an eighth.

A cold `make` still sends 4,550 serial requests, of which 3,016 are the two that the kernel needs for each listing. No rule can remove those, so a FUSE server cannot bring an unpredicted `make` near its second fork,
which took a sixth of the cold time. A preload costs each host and owner about 250 ms of CPU for the same reason.

**For EROFS** these figures say: a metadata image would remove those listings and most of the preload, which is the largest cost left for `make`-like jobs on CPU-bound hosts. It would not help `go`, whose time is
decoding and hashing 60 MB, nor a generated job unless the data is decoded ahead, at 35 CPU-seconds for each host and base of 2M files by an earlier prototype. A fresh storm cannot pay that. So it is worth building only for
long-lived trunks whose jobs the hot sets fail to predict.

[That image was built later](erofs-base.md), and [the work on unpredicted jobs](unpredicted-job.md) replaced the reply delay of 3 ms.
