# Staging real checkpoints, for ten minutes

**Problem.** A `git commit` of ten files in a repository of 2M files makes a pack of 2 MB, and only one pack of 1 MiB could be staged. The default file of 1 GiB held 73 s of 250 checkpoints a second.
On 600 hosts each pack over 7 KB needed a `Reserve` round trip, and two limits of 32 MiB/s were half of what 2,500 packs of 25 KB need.

The figures are single runs of the [virtual-time model](staging-and-the-control-path.md#a-model-that-does-not-depend-on-load): real clients and services, links of 90 MB/s, a round trip of 2 ms, and a sync of 1.1 ms.

## Size

The plan was to raise the limit on one pack to 16 MiB. That would have staged only 4 MiB: above that a checkpoint is split into streams, and a pack is closed at 8 MiB.

| Option | Verdict |
|---|---|
| One pack of up to 16 MiB | The format bounds a locator at 12 MiB, so hosts of 0.3.0 could not read it |
| Register each pack in a command of its own, before the publication | The collector would take it for garbage in between |
| **Up to eight staged packs in one publication** | Chosen. They share the command's index, and have an ordinal |

A full pack waits until the build has ended or has passed 17 MiB, so that a large checkpoint stages nothing. If the servers take only some of a checkpoint's packs, those keep their space until the mount's next publication or the end of its lease.

A pack is sent and stored in parts of 1 MiB. So the messages, the segments and the files of 0.3.0 stay as they were, and a sync never waits for more than a few parts.
Packs over 256 KiB have their own window. A later part is never rejected for a full queue or a lack of space, since that would waste the earlier ones.

| Three servers, 250 packs of 47 KB a second | Small packs, p50 / p99 | Longest wait of a heartbeat |
|---|---|---|
| Alone | 4.6 / 7.1 ms | 1.4 ms |
| With 30 packs of 8 MiB at once, which took 3.2 s | 6.5 / 19.4 ms | 4.9 ms |

Two copies of those packs are 503 MB, which three links could take in 1.9 s.

## The reservation

Five servers and 600 hosts, with packs of 25 KB:

| Sent without a reservation | 2,500 a second, p50 / p99 | 4,000 at once: its end | Longest wait of a heartbeat in that |
|---|---|---|---|
| 7 KB from each host, as before | 7.7 / 9.5 ms | 779 ms | 11 ms |
| 52 KB from each | 5.6 / 7.2 ms | 854 ms | **343 ms** |
| **The same, to followers only, from a host with at most two checkpoints under way** | 5.6 / 7.2 ms | 780 ms | 19 ms |

The second row came within 60 ms of the election timeout. A host cannot see the fleet's burst, but it sees its own share of it before its first pack is built.
A burst of exactly one pack from each host still arrives unreserved. That is 125 ms of a follower's link at 25 KB, by calculation.

The floor is a round trip, three copies through the host's link, and one or two syncs: 4 to 5 ms.

## Space

A fixed default of 16 GiB would not fit small disks, and every test cluster would allocate it three times. So the limit follows the disk, and the file grows to it.
The price is that only the first GiB is certain: the file stops growing if the disk has under 4 GiB free. An explicit size is still allocated whole.
