# The three failures at scale ran on one machine with nothing lost and no wrong answer.

A model developer ran a fork storm, an outage with a backlog, and collection beside checkpoints. Each run had three real servers, 256 MiB for staging, and MinIO unless stated. Each row is one run, with `--seed 7`.
**The machine was shared and overloaded.** All processes of a run had 10 of its 32 cores, which other work used too, and the load average was 40 to over 300. So the times show little but that load.

Generators ran as `--shard I/N --ref main --start-label start --keep`, and `tine bench merge` joined their samples. After each benchmark's own read-back, staging drained and every host was killed.
One was started with no cache, and ran `tine verify --all`, which reads every retained checkpoint from the store.

## 5,000 forks in 30 s

Commit e63f5fa3. Nothing was simulated. Four generators each had two real hosts, in their own mount and PID namespaces, and a ninth host imported 200 MB just before the start.

```sh
tine bench storm --files 50000 --jobs 5000 --duration 30s --working-set 100 --stay-mounted --git-jobs 0 --skip-needed-bytes --timeout 3m
```

| Step | Count | Errors | p50 / p99 in ms |
|---|---|---|---|
| Fork | 5,000 | 0 | 540 / 1,869 |
| Ready | 5,000 | 0 | 744 / 2,360 |
| Checkpoint | 5,000 | 0 | 180 / 645 |
| Read back on the other host | 5,000 | 0 | 3,010 / 19,625 |
| `verify --all` | 254,349 objects | 0 | |

The cores were 4% idle, and arrivals were up to 0.5 s late. A job read 100 files, not the default 1,000.

### Two attempts in which each job also unmounted did not finish

| Attempt | Result |
|---|---|
| f0b0a956, six hosts in one mount namespace, 300 files a job | 4,716 checkpoints were acknowledged, and the other jobs failed, probably at the 1 minute timeout. Unmounts piled up: 9,902 mounts, 850 threads and 3 GB in each worker, and a load average of 4,850. The generators were killed after seven minutes, because the run stalled all other work on the machine. No report was kept, so this run shows nothing about loss |
| e63f5fa3, the four pairs of namespaces, 100 files a job | The script stopped it at 6,000 threads |

In the first, 823 of 828 sampled blocked threads were reading `mountinfo`, and waited for the kernel's lock on mount namespaces, which the whole machine shares. The generators' threads were not blocked there.
An unmount [reads that table four times](store-runs.md#why-the-storms-final-check-takes-twice-as-long) and adds a placeholder to it, and nothing bounds the unmounts in progress. So once they fall behind, each makes the others slower.

**This was the product's cost, not the generator's.** Those reads are [now shared](bugs/unmounts-pile-up.md). It took 167 unmounts a second on one kernel that was short of CPU. A storm of 5,000 on 600 hosts gives each host about eight. 400 jobs in 12 s, with unmounts, had no error below.
On an idle machine, [5,000 jobs with unmounts](cost-of-the-fixes.md) have none either, at 67a595b and at 8467e9d.

## An outage past the grace window, with a backlog of 20,000

Commit f0b0a956. **600 hosts and 40,000 mounts were simulated:** they run the daemon's lease and publish code and upload a pack for each checkpoint, but have no filesystem. Three hosts with 100 mounts were real.
The grace window was 10 s. All servers were killed at 3 s and started at 20 s.

```sh
tine bench fleet --files 2000 --simulated-hosts 600 --mounts 40000 --rate 250 --upload --pack-bytes 4000 --duration 50s \
    --backlog 20000 --backlog-at 21s --fault 3s=true --fault 20s=true --allow-errors --timeout 3m
tine bench mixed --files 2000 --mounts 100 --rate 5 --working-set 50 --jobs 10 --storm-at 1ms --storm-duration 1s --duration 50s \
    --outage-at 3s --outage-duration 17s --backlog 100 --allow-errors --timeout 3m
```

| Measure | Six `fleet` processes | One process |
|---|---|---|
| Backlog: failures, and the slowest | 0, 14 s | 0, 57 s |
| Steady checkpoints that failed, of 12,500, the outage included | 2,285 | 8,221 |
| **Expiries that the servers logged while the generators ran** | **0** | **349** |
| Recoveries from a passed grace window, of which the outage explains 600 | 621 | 977 |
| Real hosts that failed a renewal or turned read-only a second time | 0 | 0 |
| Renewals as the servers timed them: mean, and count over 2 s | 93 ms, 0 | 69 ms, 0 |
| The generator's arrivals were late by up to | 3.8 s | 5.7 s |
| Real mounts: all read-only after, and all writable again after | 7.7 s, 1.1 s | 7.7 s, 2.4 s |
| Leases and histories checked against the catalog | 40,000, no error | 40,000, no error |
| Real checkpoints read back, and `verify --all` | 289, no error | 279, no error |
| Simulated checkpoints acknowledged, packs registered, and packs in the store | 30,215, 30,542, 33,079 | 24,279, 25,511, 27,649 |

No tree refers to a simulated pack, so those were only counted. Past the grace window a real mount served a read, gave `EROFS` for a write, and had a checkpoint rejected, as was a fork. Its unsaved file was saved afterwards.

**The generator caused the expiries** that an earlier run saw on up to 37 hosts. One process reproduces them, and six processes with the same load on the same cores have none.
While 349 simulated leases expired, the real hosts renewed with the same servers in 115 ms on average, and the servers took over 1 s for no renewal that succeeded.
The one process also ran at a higher machine load, just after the first failed storm. With six, the 21 late recoveries were in two of the processes, whose arrivals were 1.5 and 3.1 s late.

A second run with six processes, on e63f5fa3 at a load of about 190, also had no expiry, no failure in the backlog and no error in either read-back. It had 38 late recoveries, and arrivals up to 3.3 s late.

## Collection beside checkpoints

Nothing was simulated: three hosts, 200 mounts and four generators, with `--collection-interval 2s`.

```sh
tine bench checkpoint --files 50000 --mounts 200 --rate 250 --duration 60s --working-set 100 --collect --keep-last 3 --skip-live-bytes --probe-rate 0
```

| Measure | Embedded store, e63f5fa3 | MinIO, f0b0a956 |
|---|---|---|
| Checkpoints, and errors | 15,000, 0 | 15,000, 0 |
| Their p50 / p99 during the benchmark's collections, in ms | 159 / 3,420 | 82 / 47,082 |
| Those collections, and the slowest | 20, 10 s | 3, 151 s |
| Checkpoints and packs deleted | 14,400 and 12,806 | 14,400 and 12,116 |
| Heads read back with the edits of all their turns | 200 of 200 | 200 of 200 |
| `verify --all` | 115,570 objects, no error | 117,669 objects, no error |

MinIO did not keep up on the shared disk. Staging was full after about 40 s, and checkpoints then waited for the store.

## The unmount's read-back

Since 0e53ca08 an unmount reads its saved data from the store. These are [the earlier storms and burst](store-runs.md#storms-and-a-burst), with `--keep`, and `--skip-needed-bytes` for the storms, on four real hosts.
No operation failed, the store throttled no request, and 400 checkpoints or heads were read back in each. Requests are those of all hosts and servers, with the import and the read-back.

| Store | Load | GETs, f4357d8c | GETs, e63f5fa3 | PUTs, f4357d8c | PUTs, e63f5fa3 |
|---|---|---|---|---|---|
| MinIO | Fresh storm | 2,126 | 1,870 | 410 | 410 |
| MinIO | Wiped storm | 2,007 | 1,895 | 402 | 402 |
| MinIO | Burst | 21,341 | 20,924 | 5,955 | 6,011 |
| Limited | Fresh storm | 2,293 | 2,262 | 410 | 410 |
| Limited | Wiped storm | 2,285 | 2,272 | 402 | 402 |
| Limited | Burst | 23,994 | 23,793 | 5,996 | 5,866 |

The total has not grown. In the storms on the limited store, about one GET for each unmount has moved from the servers to the hosts. A burst unmounts no writable mount.
