# What the fixes since 0.2.0 cost

8467e9d and e35c35a ran alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. Hosts and mounts were real, the store
was the embedded one, and BPF was off. Times are in ms, one for each run. No run had an error. The fixes were not timed one by one.

```sh
scripts/bench-host.sh storm --jobs 400 --duration 12s --files 20000 --seed 7   # ten hosts, 25 ms for each store request
scripts/bench-host.sh stall --seed 7                                           # two hosts, no staging
```

| Operation | 8467e9d | e35c35a |
|---|---|---|
| Fork, p50 | 7.5, 8.9, 9.4 | 9.3, 8.2, 10.2 |
| Fork and 1,000 reads, p50 | 56, 48, 48 | 51, 47, 49 |
| Fork and 1,000 reads, p99 | 268, 231, 191 | 221, 194, 184 |
| Checkpoint in the storm, p50 | 9.6, 9.7, 9.3 | 10.4, 9.0, 10.0 |
| Checkpoint in the storm, p99 | 41, 46, 28 | 29, 38, 29 |
| Unmount, p50 | 14.7, 14.7, 14.1 | 22.3, 20.0, 21.7 |
| The storm's check of a checkpoint on another host, p50 | 127, 123, 112 | 258, 248, 240 |
| Unstaged checkpoint beside a writer, p50 | 6.9, 7.2, 6.9 | 8.2, 8.1, 7.6 |
| That writer's stall, p99 | 1.1, 1.3, 0.9 | 1.4, 1.2, 0.9 |

Unmounts take half as long again, and unstaged checkpoints about 1 ms more. The storm's final check takes twice as long, because
[it mounts twice as often](store-runs.md#why-the-storms-final-check-takes-twice-as-long). The other differences are within the spread of the runs. Three earlier pairs at 24a027a, with random seeds, had forks about 2 ms slower.

The largest cost does not show on this store: each pack now takes a PUT and three GETs, which [lowers the rate](read-back.md) that a
store with a request limit allows.

Not measured: restores, advances, and the freeze for a writer that never pauses. The writer above leaves gaps of 200 µs.
