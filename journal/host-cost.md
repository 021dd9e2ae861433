# What a job costs a host, beside 500 others

This measures [the search for copies](finding-overlay-copies.md), [the reads after the call](unmount-reads-after-the-call.md), [the fork's flush](one-record-for-each-mount.md#the-request-moved-into-the-request-log) and [volatile forks](volatile-layers.md), and then a second round of changes.

One real host and three servers ran as processes on an otherwise idle VM of 32 cores, with the daemon in the machine's PID namespace. A cycle is a fork, three small writes, a checkpoint and an unmount, from 16 Python clients for 2 s, and the rate counts until the last layer is deleted.
The storm is 500 jobs in 3 s on nine more hosts of that VM, each reading 100 files.

## The first round against 0.3.0

Three alternating runs, with a headroom of 512 MiB. One run of 0.3.0 timed out in its stage with 5,000 processes, for a cause that was not examined, so its dense rows have two figures.

| Measure | e982b66b | 17337e67 | Target |
|---|---|---|---|
| Cycles a second, empty | 282, 252, 286 | 424, 394, 433 | Twice the old rate |
| Beside 134 `run` jobs | 6, 5 | 310, 309, 349 | Half of the empty rate |
| Beside 500 `run` jobs | Not run | 257, 273, 255 | The same |
| Beside 500 containers | 49, 50 | 278, 261, 293 | The same |
| Beside 5,000 processes | 58, 57 | 412, 421, 434 | The same |
| Mounts of one job, alone; among many | 30; 968 among 134 | 47; 47 among 500 | Constant |
| Storm, fork p50, ms | 13.5, 18.2, 16.3 | 10.4, 9.8, 10.4 | 5 |
| Storm, unmount p50, ms | 26.9, 31.4, 31.7 | 10.5, 10.3, 10.0 | 8 |
| `run --rm -- true` beside 500 jobs, ms | 183, 198 beside 134 | 103, 94, 75 | 60 |
| `chmod` of 1,000 files under `run --rm`, ms | 1,230 to 1,302 | 333 to 406 | 120 |
| `tine fork` over the API's fork, ms | 20.6, 20.2, 19.7 | 13.5, 14.5, 14.2 | 4 |
| An idle worker with no mount, % of a core | 2.4, 2.4, 2.5 | 1.5, 1.7, 1.5 | 2 |

## Where the time went

Timestamps in a patched build, as medians in ms, from one idle run of each case.

| Call | Total | Parts |
|---|---|---|
| Fork | 7.2 | The commit 2.4; the client's connection and the reply 1.4; the layer 1.1; the overlay 0.7; the request's flush 0.6; attaching 0.5 |
| Unmount | 7.6 | The release's commit, beside the path's removal, 2.1; confirming the lease 1.8; connection and reply 1.5; detaching and sealing 1.0; two flushes 0.8 |
| Unmount beside 500 jobs | 17.0 | The two passes over the namespaces add 7 |
| `run` | 56 | Starting the runner 11 and the helper 10; the fork 9; the discard 7; the daemon's mounts for the job 3; the end of its namespaces 2.5 |
| `run` beside 500 jobs | 81 | Each start is 3 to 4 longer, as the Go runtime reads 64 KiB of the mount table. Copying, listing and detaching the 500 mounts add about 10 |

With 16 clients, half of the calls' time was waiting for the servers, about a fifth in system calls that take the kernel's one lock on mount namespaces, and 9% in flushes.

## The second round

| Change | How it was found | Its own gain |
|---|---|---|
| `mb_prefetch=1` on every image | `ext4_mb_prefetch` and its counterpart had 10% of a `chmod`. With flex groups of 1,024 the default window was all 2,016 groups, for each allocation. [An earlier design](layer-volumes.md) had the setting, and its successor dropped it | A `mkdir` took 116 and 93 µs of CPU time instead of 213 and 219, on a loaded machine. Writes of 32 MiB were too noisy to compare |
| The daemon makes the job's mounts while the helper starts; the namespaces end during the discard, and their overlays together | The timestamps | 56.0 to 52.6 ms, and 81 to 77 beside 500 jobs, in one idle run each |
| The helper detaches the mount directory before it reads the table, and runs no collection | The same | Not measured apart |
| A pidfd for each owner process | Reading `/proc/PID/stat` each second had half of an idle worker's samples beside 300 jobs | 4.6 to 3.7% of a core beside 500, in one idle run |
| The allocator keeps its long interval while there is no layer | It had 44% of an idle worker, but only because the tests' small headroom makes it run every 25 ms | 1.1% of a core in one run, against 1.5 to 1.7% |

Three alternating runs followed, with the default headroom. **The hypervisor disturbed the first two pairs:** their processors waited 150 to 425 s in all, against under 2 s in the third. Even the third's "before" was slower than the first round's build had been, so its ratios overstate the gain.

| Measure | Before | After | Result |
|---|---|---|---|
| Cycles a second, empty | 117, 167, 371 | 107, 235, 498 | 1.8 times 0.3.0 at best: missed |
| Beside 500 `run` jobs | 130, 118, 328 | 117, 171, 334 | Met |
| Beside 500 containers; 5,000 processes | | 138, 177, 328; 179, 251, 463 | Met |
| Serial fork; unmount, p50, ms | 10.4, 10.1, 8.2; 10.1, 10.9, 8.5 | 12.0, 8.4, 4.8; 13.5, 9.9, 5.8 | |
| Storm, fork; unmount, p50, ms | | 45, 50, 9.2; 61, 67, 9.0 | Missed |
| `run --rm -- true` beside 500 jobs, ms | 113, 113, 80 | 77, 69, 49 | Met only in the quiet run |
| `chmod`, ms | 421 to 1,330 | 568, 406, 276 at best | Missed |
| `tine fork` over the API's, ms | 21, 18, 17 | 21, 17, 12 | Missed |
| An idle worker, % of a core: no mount; 500 jobs | 1.4, 1.5, 1.2; 7.5, 7.0, 3.9 | 1.3, 1.4, 0.9; 1.8, 2.0, 2.7 | Met with no mount |

## What stands in the way

| Miss | Roofline | Designs |
|---|---|---|
| The command line, 4 ms | An empty Go program took 3.1 ms from its start to its exit. One with only cobra and the client took 7.3 ms over the call, and `tine` 15.6, in one run of 60 each | So a second binary would halve the cost and still miss; it would also break installation from one file. The 333 packages' initialization takes 5.3 ms, of which 1.0 is this module's and no package has over 0.35 |
| `chmod`, 120 ms | The job's own thread computed for 77 ms | Each copy-up waits for three FUSE round trips: `LSEEK`, which keeps holes, `LISTXATTR`, which keeps the inode number, and an `IOCTL` whose failure the kernel does not remember. Only a lower filesystem in the kernel removes them. [`metacopy`](copy-up.md#why-it-is-gone) gave wrong results |
| The storm's fork, 5 ms | One flush, one commit, the overlay and its attachment are in series: 4.2 ms | Alone it is near that. In the storm 13 daemons share one disk and one lock on mounts, which was not measured apart. Directories that are made ahead would save about 0.5 ms, and were not built: the change tracker relies on no directory moving into a layer |
| The storm's unmount, 8 ms | One confirmation, two flushes and one commit: 4.7 ms | The first pass over the namespaces could run beside the confirmation, for at most 2 ms beside 500 jobs. Not built |
| Twice the old rate | 16 clients at the serial latencies would make 1,000 cycles a second | The worker's profile is flat, with half of it in the kernel. Ending pins with a later request would save one commit of four. Not built: at the target rate a host unmounts once in 3 s, so only the leader could batch, and pins would outlast their layers |

A job's namespace is still a copy of its caller's, and not of a template, because the job must see the caller's mounts.

## 500 running jobs under faults, again

The method is that of the earlier run below, with a line every 2 s, at a load of 120 to 200. In each of three runs all 500 saved logs had exactly the accepted lines.
The first checkpoint after a worker's kill returned within 1.5 s, an upgrade took at most 1.8 s, and all mounts were writable within 2.1 s of the servers' return. Where it was timed, the last accepted write began 15.2 s into the grace window of 20 s.

The load exposed a quadratic step. The worker's switch was late, so the supervisor finished it and started another worker, which took 18 s to recover. Each mount with an open file needs a scan of all processes to turn read-only, concurrent switches share one, and recovery ran only 16 at a time.
With 256 the switches took under 3 s. A stop sealed its mounts under the same limit. No test covers this.

## The earlier reproductions

A model's 42 scripts for histories and clients ran on 17337e67, and 39 passed. One shows the known loss of a recovery from a server that is behind, as on 0.3.0. Two that pass on 0.3.0 no longer reach their checks.
One expects a job's writes to a temporary directory to be visible, and passes with `--share`. The other restarts a host uncleanly while an owner process lives on, which [tears a volatile layer](volatile-layers.md), and passes with a clean stop at that point.

## The first figures, from a loaded machine

Other work kept the load of the 32 cores between 150 and 100, so these showed only that nothing collapses.

One real host and three servers ran as processes, with the daemon in the machine's PID namespace. A cycle is a fork, three small writes, a checkpoint and an unmount. The rate counts until the last layer is deleted.

| Beside | Cycles a second, 16 clients | Worker CPU for a cycle, ms | Serial fork, checkpoint, unmount: p50, ms | Unmount of a fork older than the others, ms | `run --rm -- true`, ms |
|---|---|---|---|---|---|
| Nothing | 71 | 26 | 24, 23, 28 | | 207 |
| 500 isolated `run` jobs | 109 | 35 | 19, 19, 30 | 58 | 151 |
| 500 containers | 145 | 29 | 16, 16, 32 | 36 | 122 |
| 5,000 processes | 179 | 25 | 13, 12, 15 | 24 | 115 |

The processes cost nothing. 500 namespaces still add about 15 ms to an unmount at this load, and more for an old fork: that is the two passes over the kernel's list.

`chmod` of 1,000 snapshot files took 263 and 378 ms under `run --rm`, and 6,904 ms without `--rm`.

In a fork, the mean wait for the first flush was 2.7 to 3.8 ms in six runs before the note, and 1.7 and 2.7 ms in two after it. The worker's profile is flat: no step of its own has over 7% of the CPU time on an empty host.

### The command line

| Program, 150 alternating starts | Shortest, ms | Page faults |
|---|---|---|
| An empty Go program | 2.4 | 323 |
| One with only the client and cobra | 4.9 | 679 |
| `tine`, up to a usage error | 9.7 | 1,556 |

A command that made a call also ran one collection, since the packages' initialization leaves the heap just below the first goal, and it built two clients for every method. Without both, `tine status` went from 37 to 26 ms of CPU time, and from 2,179 to 1,733 faults.

The rest is the initialization of 332 packages, of which four fifths in time are dependencies. The linker orders them by import path, so no package of this module can run a command before the store's and the catalog's libraries have started.
A separate program for the jobs' commands would halve the start. It was not built, because installation and `host upgrade` rely on one file. The target of 4 ms over the call is missed.

### 500 running jobs under faults

Each job of `tine run --at` appended a line a second to an open log in its fork, and reported outside it which writes were accepted. The grace window was 20 s. This daemon was in a PID namespace. One run:

| Event | Result |
|---|---|
| The worker is killed | The first checkpoint returned after 1.0 s |
| `host upgrade`, to the same build | 0.7 s |
| All servers are down for 24 s | All mounts were read-only after 17.5 s, and writable 0.7 s after the servers were ready |
| All jobs end | 500 checkpoints and unmounts in 3.2 s, each with exit status 0 |

All 500 saved logs had the accepted lines, 15,281 in all, and none of the 4,318 rejected ones. The check allows one more line in a log, for a write that SIGTERM separated from its report.
