# Runs on separate machines with a store of four nodes

The question: does a storm survive on the store that users have? At fc2a9c3 it did not. On four MinIO nodes 4,993 of
5,000 jobs failed, after 62,870 GETs. This entry lists every run made while [the store limit](store-limit.md),
[the pack loader](pack-loader.md) and [residency](residency.md) were built, and what each one showed.
[docs/performance.md](../docs/performance.md) has only the current figures.

Unless a row says otherwise: five servers, MinIO 2025-01-20 with its defaults on four 8-core machines, an 8-core
importer, 2M files, 5,000 jobs in 30 s, and real hosts and mounts. Times are p50 / p99 in ms. The round trip is 2 ms, a
link carries about 90 MB/s through a tunnel that uses the machine's own cores, and processors differ by up to 2x.

## What release 0.1.0 published

These figures, from 8720c7a and b49b94a, had 50 hosts with 8 cores and empty caches, and **30 Garage nodes with fsync
off**. With fsync on, a storm of 1,000 jobs had a p99 of 2.6 s. With six nodes, half of the jobs timed out at 10 s.

| Tree | Store | Ready p50, ms | Ready p99, ms (target 500) | Fork p99, ms (target 50) | From the store |
|---|---|---|---|---|---|
| 50,000 files, two seeds | As it is | 69, 68 | **259, 267** | 64, 63 | 63, 61 MB |
| 50,000 files | +25 ms | 74 | **307** | 65 | 61 MB |
| 2M files, three seeds | As it is | 247, 206, 206 | **773, 715, 720** | 56, 61, 56 | 1.4 to 1.5 GB |
| 2M files | +25 ms | 261 | **936** | 51 | 1.4 GB |
| 2M files; 3 hosts killed, 2 paused and a store node killed mid-storm | As it is | 214 | **695** on the other 45 | 77 | |
| The Go distribution, 15,036 files | As it is | 74 | **845** | 57 | 71 MB |
| 50,000 files; 5,000 jobs in 3 s | As it is | 1,300 | 2,520 | 2,450 | |
| Baseline, 50,000 files | As it is | 95 | 407 | 80 | |
| Baseline, 2M files, the same seeds, run alternately | As it is | 270, 237, 242 | 1,050, 879, 892 | 86, 73, 67 | |

One host of that fleet:

| Measure | Result | Target |
|---|---|---|
| Fork and mount on an idle cluster, p50 / p99, 50,000 files, two runs | 14 / 25 and 14 / 20 ms | p99 100 ms |
| The same at 2M files | 12 / 21 ms | p99 100 ms |
| The same at 50,000 files, while 50 hosts each delete their 100 workspaces | 13 / 162 ms | |
| Checkpoint of up to 10 files at 2M files, 100 a second on 100 mounts, p50 / p99 | 33 / 63 ms, one PUT each | |
| A bare PUT and a bare commit in the same run | 29 / 95 ms | Checkpoint p99 within 1.5x |
| Checkpoint with no changes, p99 | 9.8 ms | 20 ms |
| A serial read of 50,000 files, cold / again | **6.5** / 1.1 s | 5 s cold |
| `rg` over 2M files, cold, three runs; in a second fork; in a local directory | **87, 90, 95 s**; 13 to 17 s; 13.5 s | 48 s, twice the time of the bytes on the link |
| Import of 50,000 files / of 2M files | 0.9 s / 23 s, in 441 MB | 2 s / 60 s, in 1 GB |

## 50 hosts with 4 cores, at ad5ccf8

One run each, with no error.

| Case | Ready | Checkpoint | Store |
|---|---|---|---|
| Fresh, generated; import 59.7 s | 122 / 380; first job 294 / 619 | 32 / 61 | 66 GETs |
| Fresh, recorded | 53 / 1,100 | | |
| Wiped | 118 / 3,160 | | 754 GETs for 2.2 GB |
| 5,000 jobs of 20 files in 3 s | | 709 / 1,610 | 5,000 PUTs, 1,211 a second |
| A store node paused for 20 s | | | 5,082 PUTs |

The store by itself, from ten hosts at f2e968f: it streamed the 2.2 GB in 4.45 s, and took 1,221 PUTs of 47 KB a
second. One import there took 102 s, and the next 49 s. The cause of the slow one was not found.

## 200 hosts with one core, at bcda2c7

One run each, with 8-core servers and a grace window of 30 s. The import took 39.8 s. No storm had an error.

| Case | Fork | Ready | First job's fork; ready | Checkpoint | Store |
|---|---|---|---|---|---|
| Fresh | 15 / 268 | 272 / 1,310 | 218 / 511; 681 / 1,920 | 45 / 175 | 5 GETs |
| Wiped | 17 / 281 | 245 / 7,150 | 152 / 888; 5,540 / 8,980 | 38 / 235 | 1,193 GETs for 2.2 GB |
| 5,000 jobs of 20 files in 3 s | 20 / 84 | 24 / 103 | | 952 / 2,890 | 5,000 PUTs, 964 a second |

The bounds on requests held at four times the hosts, but two times did not. The wiped p99 more than doubled, and the
burst fell to 79% of the goodput measured on the earlier machines. A host's first fork took 14 times as long as its
later ones, and with 4% of the jobs it decided the p99.

Then `tine bench mixed` ran 13,333 mounts at 250 checkpoints a second with `--keep-last 1`. One host finished creating
its mounts a second after the start, so 199 took part.

| Phase | Result |
|---|---|
| Steady checkpoints, with the leader killed at 30 s | 34 / 100. Of 17,433, 14 returned `outcome_unknown` as all servers were killed |
| A storm of 1,659 from 20 to 50 s, on warm hosts | Ready 202 / 665, no error |
| All servers down from 70 to 115 s | The last mount was read-only after 26.7 s, and writable 0.95 s after the servers started |
| A backlog of 6,666 | Acknowledged in 8.4 s, which is 796 a second. At that rate 20,000 need 25 s, so the store alone cannot meet 15 s |

## Against fc2a9c3 on one machine, at bcda2c7

An otherwise idle 32-core virtual machine, seven hosts, a store delay of 25 ms, three alternating runs. The storm has
500 jobs in 15 s on 200,000 files, and the small checkpoints arrive at 50 a second.

| Run | Wait for a physical CPU, old; new | Ready, old | Ready, new | Small checkpoint, old | Small checkpoint, new |
|---|---|---|---|---|---|
| 1 | 2 s; 2 s | 116 / 397 | 54 / 129 | 33.2 / 37.4 | 34.2 / 38.4 |
| 2 | 415 s; 266 s | 106 / 412 | 57 / 145 | 40.4 / 75.4 | 37.5 / 53.0 |
| 3 | 740 s; 548 s | 199 / 530 | 179 / 764 | 46.8 / 157.9 | 42.4 / 61.4 |

Other tenants disturbed runs 2 and 3. In run 1 a bare PUT and commit took 30.3 and 30.9 ms, so the checkpoint's own
share was 2.9 and 3.3 ms.

## 50 hosts with 4 cores, from beed0b9 to bb11993

No storm had an error. Each cluster had other machines, and the last had a round trip of 3 ms.

| Commit | Import, s | Fresh | Its first jobs | Wiped | GETs when wiped; the store's own time | Other |
|---|---|---|---|---|---|---|
| beed0b9 | | 173 / 3,810 | | 170 / 9,670 | | Joining p99 1,430. A burst reached 826 a second, and the store alone 920 |
| d4713f4 | 38, 87 | 171 / 779 | | 153 / 4,600 | | Fresh, recorded 52 / 827 |
| bb11993 | 42 | 179 / 682 | 468 / 851 | 151 / 3,530 | 817; 3.89 s | |
| bb11993 | 103 | 138 / 474 | 366 / 907 | 143 / 4,240 | 898; 3.80 s | Slowest job 1,140 with the leader paused, and 1,080 with 10% of the hosts paused |

At beed0b9 three hosts were far slower than the rest, which led to [the handling of slow hosts](slow-hosts.md). The
imports of 87 and 103 s came minutes after the tree was written, when it seemed to have left the importer's page cache.
Later runs keep the source in tmpfs.

[Staging](staging-and-the-control-path.md) had its first run at bb11993:

| Case | Checkpoint |
|---|---|
| 250 a second, two runs | 26.5 / 54 and 22.1 / 51 |
| One store node paused for 20 s | 31 / 1,890 |
| The whole store paused for 20 s, on the 43 hosts that started in time | 22 / 50 |
| A backlog of 20,000 | 18.4 s, with no election |
| 2,500 a second offered | 1,615 a second done, p99 1,930 |

## What the method cost

A fixed time for the shards' preparation was wrong in both directions: too short dropped shards from several runs, and too
long idled 260 cores. The start label is now set when every shard waits for it. The trace of live data in
`checkpoint --collect` ran for many minutes on 2M files and held up a whole series, hence `--skip-live-bytes`.

## 200 hosts with one core, at 8b5baff

This was the rehearsal for [the run at full size](full-size-run.md), with 8-core servers. Other tenants took up to half
of a host's core and up to five of a server's. A TCP connect between two hosts took 3.1 / 27 ms.

| Case | Result |
|---|---|
| 13,400 mounts at 250 checkpoints a second, with the leader killed and a store node paused | 34 / 178. Eight calls failed as all servers were killed. The pause did not show: p99 107 to 178 |
| A fresh storm of 1,667 in that run | Ready 315 / 1,670 |
| After the control outage | All mounts writable in 1.7 s. A backlog of 6,700 took **9.9 s**, which is 675 a second |
| Wiped, 5,000 jobs | No error. Ready 424 / **10,140**; 1,846 GETs for 2.3 GB, of 2.2 GB stored. Eleven hosts streamed that in 4.1 s |
| 5,000 checkpoints in 3 s | No error. 338 / 1,270, at 1,217 a second |
| The store alone, with 3 and with 8 PUTs in flight from each host | 279 a second; 268, and 23% failed |

In the backlog each server received 15 to 20 MB/s and sent 6 to 24 MB/s: fetches and flushes of acknowledged packs
competed with those that hosts still waited for. That led to [deferring them](staging-and-the-control-path.md).
In the wiped storm nearly every job of the first 6 s ended at about 10 s, so the load of the snapshot took 2.4 times
the store's own time. I did not isolate why. The hosts' start, up to 2.8 s, is part of it.

## The whole store paused for 10 minutes

200 real mounts made 250 checkpoints a second with `--keep-last 20`, on 50,000 files, with a `staging_size` of 16 GiB.
That stages 150,000 packs.

| Commit | Cores of a server; of a store node | Checkpoint | Failed, of 157,500 | Elections | Flush afterwards |
|---|---|---|---|---|---|
| 7de22b2 | 1; 2 | 890 / 60,000 | **11,800** | One a minute during the flush | 500 a second |
| 139bb46 | 4; 4 | 29.5 / 122, and 21 / 55 in the outage's last 20 s | 0 | None | 7.5 minutes |

Both the code and the machines changed between the rows. In the first, the leader waited 237 s for its core. It still
showed two faults, which [one machine reproduced](staging-and-the-control-path.md): each server scanned all staged packs
in every pass, and the collector started thousands of goroutines on one core.
A workspace cannot be forked until all of its 750 packs are flushed, so the read-back waited for minutes. In the second
run 103 of 200 heads were read, all correctly, before the time limit of the run ended it.

## 50 hosts with 4 cores, at 61eee8f

[The manual of that time](figures-before-0.4.0.md) had these three rounds. Some details that it leaves out:

- The hosts sent 713 to 4,029 PUTs for the 5,000 checkpoints of a burst, and 23,779 to 28,911 for the 40,800 of the larger
  one. The leader flushed the rest, and its PUTs were not counted, so the bound of 1.1 PUTs each was last shown without staging.
- The store's own rate varied from 400 to 976 PUTs a second between samples of 4 s. It was sampled minutes before the
  larger burst, so that ratio, 75 to 205%, says little. In the second round that burst outlasted the steady load, which left no recovery to time.
- Without the three slowest hosts, the fresh p99 was 494, 388 and 384. The slowest waited 89 to 126 s for its cores, and ran for 39 to 53 s.
- Garage streamed the snapshot in 1.7 s, yet its wiped p99 was 9.1 s. It took only 189 PUTs a second, and the storm
  makes 167, so the loads probably queued behind checkpoints. Its burst of 5,000 took 59 / 169, with no error.

### Forks waited behind checkpoints

With 5,000 jobs of 20 files in 3 s, the fork p99 was 990, 1,243 and 639, against a target of 50. The hosts were mostly idle.
Each sent 100 commands a second through [its window of 4](full-size-run.md), which holds only while a commit takes under 40 ms.
I had written that no host needs more than four commands in flight. That is true of 600 hosts, and not of 50.

Three builds then ran in turn on the same machines, three times, on 50,000 files with new caches:

| Build | Fork | Checkpoint |
|---|---|---|
| 61eee8f | 396 / 909; 98 / 615; 252 / 806 | 488 / 1,044; 124 / 616; 314 / 924 |
| A second window of 4 for the calls that start a mount | 158 / 466; 85 / 275; 119 / 341 | 869 / 1,252; 589 / 1,055; 820 / 1,257 |
| Both windows of 16 | 105 / 233; 146 / 259; 42 / 116 | 125 / 278; 178 / 504; 64 / 136 |

The second window alone moves the wait to the checkpoints. A fixed 16 would overflow the leader's queue at 600 hosts,
which is the failure that the window was made small for. So 479c7e9 divides 1,024 by the number of live hosts, within 4
and 16, which for this fleet is the last row. The target is still missed. The likely limit is now the 4-core leader, at
over 5,000 commands a second; it was not profiled there. The roofline is the bare commit, whose p99 was 18 to 39 at a twentieth of that load.
