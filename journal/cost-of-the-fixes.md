# What the fixes since 0.2.0 cost

8467e9d and c17b201 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. Hosts and mounts were real, the store
was the embedded one, and BPF was off. Times are in ms, one for each run. No run had an error. The fixes were not timed one by one.

```sh
scripts/bench-host.sh storm --jobs 400 --duration 12s --files 20000 --seed 7   # ten hosts, 25 ms for each store request
scripts/bench-host.sh stall --seed 7                                           # two hosts, no staging
```

| Operation | 8467e9d | c17b201 |
|---|---|---|
| Import of 20,000 files | 482, 484, 467 | 622, 642, 709 |
| Fork, p50 | 8.1, 8.4, 10.1 | 8.6, 10.5, 9.7 |
| Fork, p99 | 46, 53, 46 | 47, 53, 50 |
| Fork and 1,000 reads, p50 | 59, 46, 49 | 48, 51, 52 |
| Fork and 1,000 reads, p99 | 269, 182, 185 | 182, 196, 208 |
| Checkpoint in the storm, p50 | 10.7, 9.6, 10.1 | 10.1, 10.2, 10.7 |
| Checkpoint in the storm, p99 | 41, 26, 28 | 32, 30, 31 |
| Unmount, p50 | 15.9, 14.8, 15.6 | 24.6, 25.6, 26.5 |
| The storm's check of a checkpoint on another host, p50 | 151, 111, 149 | 234, 257, 251 |
| Unstaged checkpoint beside a writer, p50 | 6.9, 7.0, 7.0 | 9.4, 10.2, 9.6 |
| That writer's stall, p99 | 1.2, 0.8, 1.3 | 1.6, 0.7, 1.1 |

Imports take about 35% longer, unmounts 10 ms more, unstaged checkpoints 2.7 ms more, and forks about 1 ms more. The storm's final check takes 1.7 times as long, because
[it mounts twice as often](store-runs.md#why-the-storms-final-check-takes-twice-as-long). The other differences are within the spread of the runs.
At 27cc929, before an unmount [read its saved data back](unmount-drops-lost-pack.md), it took 22.4, 23.5 and 22.7 against 16.2, 16.4 and 15.3. That read grows with the layer.
At e35c35a, before a majority confirmed each pack, the unstaged checkpoint took 8.2, 8.1 and 7.6 against 6.9, 7.2 and 6.9.

The largest cost does not show on this store: each pack now takes a PUT and four GETs, which [lowers the rate](read-back.md) that a
store with a request limit allows.

Not measured here: restores, advances, a second import, forks with an owner process or `--max-bytes`, [forks beside jobs that have namespaces](fork-burst-exposes-workspaces.md#cost), and [the pause](inode-lock-pauses.md) of a writer with no gaps. The writer above leaves gaps of 200 µs.
