# A limit on compaction, and the slow start of the large catalog

## Problem

Among 20M checkpoints Publish p99 was 60 ms for 30 s and then 9.8 ms. The target is 25 ms.

All figures are from a 32-core VM that ran nothing else: three real servers on one disk, and 1,000 simulated hosts at 2,500 a second for 30 s.

## Finding the cause

My first guess was the expiry of request ids, which comes in bursts of 256 rows a command. Commands of 64 rows (`376a172`) showed no gain.
They stay, as they bound the wait behind one command.

Sampling the leader each second showed it. In the slow seconds the applier was 10 to 35% busy, the log was inside fsync for 90 to 100% of the time, and the
machine wrote 300 to 1,000 MB/s. Only compaction writes that much. There were two causes:

- **The benchmark's.** Pebble ingests a table that overlaps existing rows into level 0. At 2M checkpoints 616 of 895 MB landed there, so each server
  began by rewriting most of the catalog. The fill now ingests into an empty database.
- **The product's.** Compaction ran at the disk's full speed. An aged catalog compacts too, and replicas hold the same rows, so they do it together and a
  majority does not hide it.

## Results

| Variant | Written, MB/s | p99 of three runs, ms |
|---|---|---|
| Level 0 full, no limit (`d73b555`) | 300 to 1,000 | 97, 83, 164 |
| With smaller expiry commands | the same | 129, 47, 97 |
| With the limit (`403260a`) | 173 to 186 | 28, 15, 10 |
| With the limit, ingested into the last level (`2492d34`) | 48 to 68 | **372**, 9.2, 10.7 |
| Small catalog, alternating with the row above | 52 to 57 | 10.4, 10.5, 7.0 |

The first two rows and the other three are from two different VMs. In the round with 372 ms the VM's CPUs waited 186 s for their host, against 91 and 11 s in the
other two. I attribute it to that, and did not prove it. The corrected fill was not measured without the limit.

## Design

Tables that a compaction writes share 24 MiB/s, plus Pebble's estimate of the outstanding work divided by 600 s. A fixed limit would fall behind for good under
a high enough load. Flushes are not limited, since writers stall on them, and closing the database lifts the limit. I tried no other constants.

Goodput at 15,000 offered was 7,254, 11,476 and 12,742 a second with the limit, on a VM whose CPUs waited 981, 405 and 134 s. The earlier figure is 13,317,
so a cost of a few percent at saturation is not excluded.
