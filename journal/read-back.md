# Reading every write back

## Problem

Four losses had one cause: a store's acknowledgement was taken as proof. They are [an empty 200](bugs/empty-200-loses-checkpoints.md),
[full Garage disks](bugs/full-garage-disk-loses-checkpoint.md), [a flush to another store](bugs/flush-to-swapped-endpoint.md) and
[an unsynced copy](bugs/swapped-endpoint-and-power-loss.md). [store-identity.md](store-identity.md) had found that no exact test fits 1.1 requests a checkpoint,
and kept that budget. This gives the budget up.

## Options

The counts are computed, for one pack.

| Option | Requests | Verdict |
|---|---|---|
| The leader reads the pack whole, and the marker | 3 | Every byte of an import crosses the leader's link, and every checkpoint waits for one node's share of an overloaded store |
| The writer reads it whole, and the marker | 3 | Blind to a copy of the bucket, which release 0.2.0 detected |
| The writer reads one byte | 3 | Misses a corrupt later block |
| A marker that changes often | 3 | Replication copies it too |
| The writer reads it whole and the marker, and the leader one byte (chosen) | 4 | |

A read-back of up to 1 MiB has the class of a demand read. In its upload's class it would queue behind the whole backlog of PUTs, and no checkpoint of a burst would finish before the last PUT.

The first version let the read-back decide if the leader had not replied in 2 s, to keep checkpoints independent of the leader's store.
That [lost checkpoints](bugs/replica-failover-loses-checkpoint.md).

## Cost

One run of each, with 4 real hosts and 3 servers on one shared machine of 32 cores, and a tree of 2,000 files. All data was on tmpfs, so no sync cost anything.
A storm had 600 jobs in 15 s. The burst had 5,000 checkpoints in 3 s on 600 mounts. No run had an error. Times are the checkpoints' p50 / p99 in ms.

| Store | Build | Machine's load at the start | Fresh storm | Wiped storm | Burst | Hosts' GETs in the fresh storm |
|---|---|---|---|---|---|---|
| Limited | 8467e9d | 125 | 5 / 16 | 6 / 16 | 10 / 610 | 0 |
| Limited | This change | 36 | 5 / 17 | 5 / 20 | 897 / 3,516 | 1,200 |
| MinIO | 8467e9d | 263 | 23 / 73 | 29 / 141 | 4,740 / 10,733 | 0 |
| MinIO | This change | 59 | 8 / 14 | 8 / 15 | 753 / 2,590 | 1,200 |

The loads differ too much for a close comparison, and the old MinIO row shows only the load. The burst on the limited store is clearly slower.
By computation that store now takes about 260 checkpoints a second instead of 580, against a design peak of 250. [A later fix](bugs/confirmation-load.md) added a GET.

MinIO was also killed for ten minutes under 10 checkpoints a second on 200 mounts. All 6,400 checkpoints succeeded and were read back, and `verify --all` then found no error
in 336,135 objects, in 8 s. The earlier run that did not finish had 25 times that rate.

## What remains

A copy that has the marker, and that a host and [most servers](bugs/leader-confirms-pack-in-store-copy.md) reach, cannot be told from a move of the store.
