# What the fixes since 0.2.0 cost

8467e9d and 27cc929 ran alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. Hosts and mounts were real, the store
was the embedded one, and BPF was off. Times are in ms, one for each run. No run had an error. The fixes were not timed one by one.

```sh
scripts/bench-host.sh storm --jobs 400 --duration 12s --files 20000 --seed 7   # ten hosts, 25 ms for each store request
scripts/bench-host.sh stall --seed 7                                           # two hosts, no staging
```

| Operation | 8467e9d | 27cc929 |
|---|---|---|
| Import of 20,000 files | 567, 499, 468 | 674, 687, 696 |
| Fork, p50 | 8.4, 8.7, 8.7 | 8.4, 9.5, 10.0 |
| Fork, p99 | 49, 49, 45 | 50, 48, 52 |
| Fork and 1,000 reads, p50 | 55, 49, 47 | 49, 49, 50 |
| Fork and 1,000 reads, p99 | 270, 211, 183 | 190, 195, 192 |
| Checkpoint in the storm, p50 | 11.1, 10.0, 10.0 | 9.7, 10.5, 10.0 |
| Checkpoint in the storm, p99 | 45, 33, 27 | 26, 29, 31 |
| Unmount, p50 | 16.2, 16.4, 15.3 | 22.4, 23.5, 22.7 |
| The storm's check of a checkpoint on another host, p50 | 156, 173, 135 | 265, 311, 247 |
| Unstaged checkpoint beside a writer, p50 | 6.7, 8.1, 7.8 | 10.2, 9.9, 10.2 |
| That writer's stall, p99 | 1.0, 1.1, 0.9 | 1.1, 0.6, 1.6 |

Imports and unmounts take about 40% longer, unstaged checkpoints 2.5 ms more, and forks up to 1 ms more. The storm's final check takes 1.8 times as long, because
[it mounts twice as often](store-runs.md#why-the-storms-final-check-takes-twice-as-long). The other differences are within the spread of the runs.
At e35c35a, before a majority confirmed each pack, the unstaged checkpoint took 8.2, 8.1 and 7.6 against 6.9, 7.2 and 6.9.

The largest cost does not show on this store: each pack now takes a PUT and four GETs, which [lowers the rate](read-back.md) that a
store with a request limit allows.

Not measured here: restores, advances, a second import, forks beside jobs that have namespaces, and [the pause](inode-lock-pauses.md) of a writer with no gaps. The writer above leaves gaps of 200 µs.
