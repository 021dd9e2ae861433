# What the fixes since 0.2.0 cost

8467e9d and 67a595b ran alternately, three times each, on an otherwise idle 32-core AMD EPYC VM. Hosts and mounts were real, the store
was the embedded one, and BPF was off. Times are in ms, one for each run. No run had an error. The fixes were not timed one by one.

```sh
scripts/bench-host.sh storm --jobs 400 --duration 12s --files 20000 --seed 7   # ten hosts, 25 ms for each store request
scripts/bench-host.sh stall --seed 7                                           # two hosts, no staging
```

| Operation | 8467e9d | 67a595b |
|---|---|---|
| Import of 20,000 files | 610, 462, 477 | 652, 639, 578 |
| Fork, p50 | 7.2, 7.9, 8.8 | 11.7, 10.5, 13.8 |
| Fork, p99 | 44, 49, 48 | 56, 61, 53 |
| Fork and 1,000 reads, p50 | 56, 45, 44 | 48, 48, 51 |
| Fork and 1,000 reads, p99 | 249, 177, 193 | 216, 188, 187 |
| Checkpoint in the storm, p50 | 9.6, 8.8, 8.6 | 9.9, 8.7, 9.0 |
| Checkpoint in the storm, p99 | 40, 22, 27 | 30, 31, 26 |
| Unmount, p50 | 14.2, 13.4, 13.6 | 23.9, 22.5, 22.1 |
| The storm's check of a checkpoint on another host, p50 | 150, 112, 106 | 178, 172, 188 |
| Unstaged checkpoint beside a writer, p50 | 6.8, 6.6, 6.4 | 8.5, 8.9, 7.6 |
| That writer's stall, p99 | 1.7, 1.1, 1.5 | 1.2, 0.8, 1.1 |

The storm also ran with `--jobs 5000 --duration 30s --working-set 100 --git-jobs 0 --skip-needed-bytes`. Each job forked, saved and unmounted, and each checkpoint was read back, with no error.

| 5,000 jobs in 30 s | 8467e9d | 67a595b |
|---|---|---|
| Fork, p50 | 10.8, 8.5, 8.5 | 14.4, 13.5, 13.8 |
| Fork, p99 | 51, 21, 19 | 40, 31, 31 |
| Checkpoint, p99 | 69, 24, 24 | 31, 27, 28 |
| Unmount, p99 | 108, 34, 27 | 84, 66, 50 |
| CPU seconds of the whole run | 597, 500, 499 | 713, 679, 680 |

Forks take 4 to 5 ms more, imports about 30% longer, unmounts 9 ms more, and unstaged checkpoints about 2 ms more. The storm's final check takes 1.6 times as long, because
[it mounts twice as often](store-runs.md#why-the-storms-final-check-takes-twice-as-long). The other differences of the smaller storm are within the spread of the runs.
At c17b201, before [a second commit activated each mount](bugs/reboot-leaks-pins.md), a fork took 8.6, 10.5 and 9.7 against 8.1, 8.4 and 10.1.
At 27cc929, before an unmount [read its saved data back](bugs/unmount-drops-lost-pack.md), it took 22.4, 23.5 and 22.7 against 16.2, 16.4 and 15.3. That read grows with the layer.
At e35c35a, before a majority confirmed each pack, the unstaged checkpoint took 8.2, 8.1 and 7.6 against 6.9, 7.2 and 6.9.

The largest cost does not show on this store: each pack now takes a PUT and four GETs, which [lowers the rate](read-back.md) that a
store with a request limit allows.

Not measured here: restores, advances, a second import, forks with an owner process or `--max-bytes`, [forks beside jobs that have namespaces](bugs/fork-burst-exposes-workspaces.md#cost), and [the pause](inode-lock-pauses.md) of a writer with no gaps. The writer above leaves gaps of 200 µs.

## From 0.3.0 to the mount's record, the gateway and the scrub

The same storm ran on e982b66b and 6246b47e, alternately, on an otherwise idle 32-core AMD EPYC VM. Only these rows of its output were kept.

| | e982b66b | 6246b47e |
|---|---|---|
| Import, ms | 672, 691, 640 | 624, 639, 642 |
| A host's first job until ready, p50, ms | 360, 266, 191 | 207, 237, 205 |
| Unmount, p50, ms | 27.6, 25.8, 23.4 | 24.9, 25.9, 23.0 |
| Ready p50 over a local directory's | 7.0, 5.9, 7.1 | 5.8, 6.5, 5.7 |
| The hosts' CPU time, s | 49.0, 38.0, 32.9 | 34.3, 33.8, 29.6 |

The ranges overlap, so this shows no cost and no gain.
