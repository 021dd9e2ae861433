# Write-through and residency

## Problem

A storm after an import read everything back from the store. `import --warm` was still loading 37 s later, and ready p99 was 1,410 ms, against 305 ms when the
owners held everything. Nothing kept a trunk in the caches, or brought it back. Simulated figures use the method of [pack-loader.md](pack-loader.md).

## Write-through

| Way to reach the owners | Import of 2.2 GB at 90 MB/s | The importer sends | GETs in the import |
|---|---|---|---|
| Send every pack | 49.3 s simulated; 59.7 s on 50 real hosts | 2.00 times | 0 |
| Send for a third of the time, and let owners read the rest back | 41.1 s simulated | 1.63 times | 116 |
| The same for a fifth (chosen) | 34.7 s simulated | 1.34 times | 196 |

Sending everything was the plan, and left no margin to the target of 60 s. The budget counts time and not bytes, so it needs no link speed: where the
store or the build is the limit, every pack is still sent. With every pack sent, the storm on 50 real hosts had ready 122 / 380 ms and no GET of a pack.

## Who decides

The servers could count forks, but would still need one host to list a snapshot's packs, and a renewal takes a second. The catalog's packs of a workspace include its history.
So a coordinator among the owners counts and lists. The list of packs is a replicated map that only grows and expires, and one loop on each owner
handles second copies, losses and joins alike. Heads forked in the last 30 minutes have equal priority, or two that do not fit together would reload each other for ever.

## What each part gains by itself

Half of 50 simulated hosts join as the storm starts. The p99 is that of the joining hosts.

| Part | Without | With |
|---|---|---|
| Asking other owners before the loader | p99 642 ms, 555 GETs | 270 ms, 0 |
| Copying a share at 32 MiB/s | 583 ms | 270 ms |
| Readers pass over joining owners | 303 ms | 270 ms |
| Owners by order of joining, against by hash (25 owners) | 6.8 s, 1,834 GETs | 190 ms, 0 |

The second copy shows when a tenth of the 50 hosts is killed during a fresh storm on 547 MB. The fleet then reads 0.20 times the snapshot from the store, against 0.60 times with one copy, at the same p99 of 127 ms.

Passing over joining owners gains least. Applied always, it would send a wiped fleet's reads to the first host that finished, so it needs a quarter of the owners joined.
Ordering owners by their latest return would never displace one, but would reshuffle them after each outage, with their disks intact; it was not built.

Protected blocks are copied out of a segment before its eviction. Copying a whole run of them at once would block all writers for seconds, so each append moves at most 16 times its own size.

## Limits

- The owners of a large fleet are its oldest hosts, which may share a rack. If many of them return with empty disks, they displace hosts that hold the data, and the store is read once.
- The list was in memory at first, so after a restart of all owners nothing was protected until the next 8 forks. It is now [saved](load-gate.md).
- Owners and loaders of resident stripes are not chosen by failure domain.
- Joining on one loaded machine with six hosts and 2M files read no pack, but the hosts that were already running had a p99 of 965 ms. The cause was not isolated.
