# The FUSE request loop

## Problem

go-fuse's `Server` owns the descriptor from INIT to unmount. A worker that resumes a connection, and leaves it to the next, needs more control.
Was it also too slow? Figures are from a loaded shared VM; `kernel-cache-population.md` describes the benchmark.

## Options

Wall / CPU in ms for 1,000 files, medians of 21 runs at load 36 to 50. All three use go-fuse's protocol layer and raw API.

| Loop | 1 core | 2 cores | 32 cores |
|---|---|---|---|
| go-fuse `Server`, with INIT replayed over a socket pair (81964ab, removed by 2116769) | 142 / 143 | 219 / 225 | 239 / 182 |
| The Go runtime's poller (7c9c824, replaced by 8b8d9ef) | 150 / 149 | 223 / 222 | 363 / 522 |
| Threads in `epoll_wait` with `EPOLLONESHOT` (chosen) | 149 / 152 | 212 / 198 | 239 / 236 |
| With population: go-fuse `Server` | 111 / 116 | 146 / 169 | 137 / 229 |
| With population: `epoll_wait` | 118 / 120 | 97 / 141 | 119 / 189 |

**go-fuse is not the bottleneck.** Its loop already answers inline, and mine is no faster without population. My first replacement was slower: the
runtime's poller hands each request from one goroutine to another. The loop was replaced for these reasons, the first three from the kernel's
`fs/fuse/dev.c` and go-fuse's source:

- `Server` can be stopped only by ending the connection, and cannot withhold a reply. A stopping worker must leave its requests to the next.
- The kernel fails a request with EIO if it cannot get the pages of the reader's buffer, which it cannot fault in for a process that has
  just been killed. `Server` reads into fresh heap memory; this loop reads into one locked buffer. I did not reproduce that failure.
- `Server` always handles FUSE_INTERRUPT (see below).
- It cannot batch FORGETs.

The supervisor answers INIT itself. The protocol layer needs nothing from it on a read-only mount, so the replay of the prototype is gone.

## Busy polling

Polling for 200 µs after each reply, with the other threads disarmed, took 32 cores from 329 to 245 ms without population, and 2 cores from
227 to 219 ms for 50% more CPU. With population it gained nothing on 32 cores (100 to 98 ms, CPU 165 to 217), and lost on 2 (74 to 114 ms), where it competes
with the task. On one core it doubled the time. Removed by 2116769.

## Batching FORGETs

Dropping a tree woke a thread for each inode. Sleeping 100 µs after a small FORGET lets the kernel batch them. For 88,000 inodes, three runs each:

| | Wall ms | CPU ms |
|---|---|---|
| 32 cores, before | 916 to 1,195 | 2,722 to 3,982 |
| 32 cores, after | 439 to 473 | 654 to 841 |
| 1 core, before | 1,065 to 1,309 | 1,051 to 1,299 |
| 1 core, after | 568 to 749 | 542 to 713 |

Other requests can wait that 100 µs while a tree is dropped.

## Read-ahead in large files

A serial read of 256 MiB, wall ms in two runs. INIT can only lower the kernel's 128 KiB, so the supervisor sets the mount's `read_ahead_kb`.

| Window | Requests | 2 cores | 32 cores | CPU on 32 cores |
|---|---|---|---|---|
| 128 KiB | 2,050 | 804, 705 | 757, 825 | 1,880 |
| 512 KiB (chosen) | 514 | 698, 632 | 502, 583 | 1,260 |
| 1 MiB | 259 | 613, 701 | 473, 514 | 1,130 |

The window is also what one fault in a mapped file reads, so the smaller of the two good values won.

## Killable jobs

Once the server has read a request, the kernel waits for the reply uninterruptibly. FUSE_INTERRUPT is no remedy: it is sent once, for any signal. Obeying
it gives EINTR to a job that merely handles SIGCHLD, and ignoring it misses the SIGKILL that follows. So interrupts are turned off with ENOSYS, and four times a
second the server looks in `/proc` at the callers of old requests, and cancels those with a fatal signal pending.
