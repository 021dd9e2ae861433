# Storms, a burst and a ten-minute store outage with every pack confirmed

These runs test that [the confirmations](bugs/confirmation-load.md) cause no error under load. Each ran once, with real hosts and mounts and three servers on one machine of 32 cores.
**The machine was shared and heavily loaded,** with a load average of 110 to 420, so the times show little but that load. The new build had all of the store's fixes, up to [the unmount's check](bugs/unmount-drops-lost-pack.md).

## Storms and a burst

There were four hosts, and 256 MiB for staging. No operation failed, and every checkpoint of a storm was read back, as was every head of a burst.

```sh
tine bench storm --state fresh --jobs 400 --duration 12s --files 5000 --working-set 300 --git-jobs 0 --seed 7    # or wiped
tine bench checkpoint --mounts 400 --rate 10 --probe-rate 0 --duration 15s --burst 5000 --keep-last 2 --files 2000 --working-set 50 --seed 7
```

Times are the checkpoints' p50 / p99 in ms, with the load average at the start in parentheses.

| Store | Build | Fresh storm | Wiped storm | Burst of 5,000 in 3 s | Hosts' PUTs and GETs in the fresh storm |
|---|---|---|---|---|---|
| Limited | 8467e9d | 39 / 108 (159) | 128 / 471 (154) | 12,100 / 21,170 (423) | 400 and 0 |
| Limited | New | 46 / 140 (148) | 32 / 86 (159) | 13,630 / 30,650 (267) | 400 and 800 |
| MinIO | 8467e9d | 51 / 190 (346) | 124 / 356 (310) | 13,270 / 38,180 (295) | 400 and 0 |
| MinIO | New | 91 / 321 (416) | 50 / 185 (338) | 15,740 / 30,680 (297) | 400 and 800 |

The last column leaves out the servers' GETs: two for each pack, and one for each at its unmount. The bursts probably waited for the machine more than for the store.
An earlier burst of the new build on the limited store also had no failed checkpoint, but its script's timeout ended the reading back.

## Why the storm's final check takes twice as long

[That step](cost-of-the-fixes.md) mounts each checkpoint read-only, reads it and unmounts it, eight at a time for each host. The guess was the store's extra requests, but it also doubled on a store with no added latency, from 197 to 463 ms.
Samples of the workers' kernel stacks showed both builds waiting for the kernel's lock on mount namespaces, which all hosts of one machine share. `strace` counted the calls of one such mount and unmount:

| Call | 8467e9d | New |
|---|---|---|
| `fsmount`, `move_mount` and `umount2`, each | 1 | 2 |
| `open_tree` | 2 | 2 |
| Opening `mountinfo` | 1 | 4 |

The second mount is the placeholder that covers a path during an unmount. So the step is bound by that lock, which the new build takes about twice as often. The calls were not timed one by one.

## The outage

MinIO was killed for ten minutes under 30 checkpoints a second on 200 mounts, with the default `staging_size`. This build lacked only the unmount's check.

| Measure | Result |
|---|---|
| Checkpoints | All 18,900 acknowledged; p50 42 ms, p99 414 ms |
| Staged near the end | 17,823 packs, 577 of 896 MiB |
| Time to flush them | 5 min 20 s |
| Heads read back on another host | 200 of 200, with `--timeout 10m`. The slowest waited 271 s for its packs, so the default timeout would have made it `unavailable` |
| `verify --all` | 84,375 objects and no error, in 17 s |

At 9028612 the outage ran again with `--staging-size=256MiB`, which holds less than half of it. Once that was full, 1,342 of the 18,900 checkpoints were `unavailable`, and others waited for the store.
All 200 heads were read back, the slowest in 16 s, and `verify --all` found no error in 87,185 objects.

A first run had 50 checkpoints a second, and 438 of its 32,000 were `unavailable`. At 33 KiB a pack, ten minutes of that rate exceed the staging space, which was not measured in that run.
It was stopped during its reading back, because its hosts' default headroom had taken 28 GB of the disk.
