# What the last fixes before 0.4.0 cost the main job

The fixes between 7df363c5 and f90d82f8 add work to every call: a [retained file](bugs/cache-drops-staged-pack.md) for each staged pack, a [sync of the commit hint](bugs/restart-lowers-commit-hint.md) for each round of the leader's applier,
a seek for a snapshot's author, and larger inodes. They were timed together, and not apart.

Both builds ran alternately, three times each, on an otherwise idle machine with 32 cores. Each run had a new `tine dev up` cluster of real processes and mounts, with its store in a directory. No operation failed.

```sh
tine bench storm --files 20000 --jobs 400 --duration 8s --seed 7
tine bench checkpoint --files 20000 --mounts 60 --rate 250 --duration 10s --seed 7
```

| In ms | 7df363c5 | f90d82f8 |
|---|---|---|
| Fork, p50 | 8.3, 8.8, 10.2 | 9.5, 10.0, 11.1 |
| Ready, p50 | 35.7, 36.7, 36.0 | 34.5, 37.2, 36.2 |
| Ready, p99 | 128, 115, 105 | 112, 124, 100 |
| Checkpoint, p50 | 10.9, 13.2, 11.5 | 13.4, 12.9, 13.2 |
| Checkpoint, p99 | 20.0, 24.3, 21.5 | 24.0, 22.1, 24.2 |
| Unmount, p50 | 12.0, 12.3, 11.2 | 11.5, 13.0, 11.7 |

A fork was about 1 ms slower in each pair, and a checkpoint about 2 ms in two of three. The ranges overlap in every row.

This load does not saturate the leader. Its applier [was the limit at the design target](thousand-daemons.md), and now waits for a sync in each round, so that limit must be measured again.
