# Reading every write back

## Problem

Four losses had one cause: a store's acknowledgement was taken as proof. They are [an empty 200](empty-200-loses-checkpoints.md),
[full Garage disks](full-garage-disk-loses-checkpoint.md), [a flush to another store](flush-to-swapped-endpoint.md) and
[an unsynced copy](swapped-endpoint-and-power-loss.md). [store-identity.md](store-identity.md) had found that no exact test fits 1.1 requests a checkpoint,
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
That [lost checkpoints](replica-failover-loses-checkpoint.md).

## What remains

A copy that has the marker, and that both a host and the leader reach, cannot be told from a move of the store.
