# In a store outage, one job's read-ahead blocks other jobs' reads of cached files

Found by a model tester. One job called `posix_fadvise(WILLNEED)` on 2,000 uncached files while the store was paused. Another fork's reads of files in the host's disk cache then took 27 s. The bytes are right.

Open. All mounts of a host share one FUSE connection, and the kernel keeps at most 512 of its read-ahead requests outstanding. Each of those waits for the store's timeout.
[An earlier entry](stalled-reads-block-resident-reads.md) dismissed this limit as a wrong guess. It is a second cause: a congested kernel still read a file of a few bytes, but not one of 400 KB.

| Option | Result |
|---|---|
| Raise the limit to 65,535 | Built. With 2,000 files the cached reads take 0.0 s. With 6,000 the read-ahead holds all 4,096 handlers, and they take 23 s. Lookups need those handlers too, so it was taken out |
| Fail a read-ahead that has waited for a second, so that the kernel repeats it only if a job needs it | Not built. A request does not say whether it is a read-ahead. A one-page read may be a page fault, which would then get `SIGBUS` from a store that is only slow, and most source files have one page |
| Hold waiting requests without a handler, with the higher limit | Not tried. It needs replies that are sent apart from go-fuse's handler, and a bound on their buffers. A snapshot has more than 65,535 files, and that many read-aheads can lock 32 GiB of page cache |
| Fail a waiting request once its thread has sent a later one, which a thread in a synchronous read cannot | Not built. The kernel holds read-aheads back at the limit, so one can arrive after the same thread's synchronous read, which would then fail |
| Fail a waiting request whose thread is in `fadvise`, or has exited | Not built. It is safe, but leaves the last 512 requests of a job, and the read-aheads of 512 threads that each call `read` |

Test, expected to fail: `TestReadAheadOfOneJobBlocksNoCachedReadOfAnother`.
