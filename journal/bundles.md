# Writing and reading bundles

[The protocol](bundle-protocol.md) was modelled first. This page has the decisions of its code, and [the overload of the save path](save-path-overload.md) what happens past capacity.

**Problem.** Each checkpoint cost the store a PUT and four or five GETs, so 600 daemons saved at most 259 a second on four MinIO nodes.

## Decisions that differ from the proposal

| Question | Proposal | Built | Why |
|---|---|---|---|
| Where an id says that it names a bundle | The epoch's highest bit | A tag of 10 bits in the nonce | Six places compare an id's epoch with a lease's, and each that forgot the mask would be a silent fault. The bit would also add 9 bytes to each pack that a node names. A tag needs neither. One old pack in 1,024 has it by chance, and costs one more GET, since any tagged pack may have its own key. The price is 16 random bits instead of 26, for ids that already differ in their attempt |
| Who commits | Open; the prototype's followers reported nothing | The leader commits both commands, and calls the writer in between | Followers need no way to propose, and takeover is a retry with the next number. The leader moves no pack |
| What `BeginBundle` commits | The number and the members | The number | The record names the members anyway, and a writer may omit a pack that it cannot read |
| Numbers after a restore | From the fence, for older bundles | From the fence, for all | Which slots the lost log used is a question of clocks. A reader tries the newest base first, so an older bundle costs one miss |
| When lanes end their slots | Together | Staggered by the bit-reversed lane | Ten records of 256 packs in a row would hold the applier for about 100 ms each second (from 38 µs a member in a profile) |
| Which packs a bundle takes | Up to 1 MiB | Any staged pack that names it. Only those up to 256 KiB skip their PUT | The leader's own flush is bound by its one link, and the followers share a backlog among four |
| Bundles at low rates | | Always | A second mode below some rate would save a second of staging, but the first checkpoints of every burst would take the old path, and tests would rarely reach the new one |

The first check that only a server may call `WriteBundle` compared the service's path with the method's, and never applied. A profile showed the wrapper, and the test came after.

## Measured

`tine bench fleet --upload` ran with 600 **simulated** hosts, 24,000 mounts and packs of 20 KB, for 8 s at each rate. The generator, five real servers and the store shared one idle VM of 32 cores and its disk. Each row is one run.
This is the first working version. Cells are p50 / p99 in ms.

| Store | 250 a second | 1,000 | 2,500 | Objects for 30,000 checkpoints |
|---|---|---|---|---|
| Four MinIO nodes | 6.1 / 15 | 7.1 / 152 | 54 / 818 | 224 |
| Three Garage nodes with fsync | 5.8 / 13 | 6.3 / 68 | 105 / 1,050 | 239 |
| MinIO, with every file in memory | 4.6 / 11 | 4.7 / 123 | 30 / 773 | |

No call failed, and the oldest staged pack was at most 2.3 s old. An object is a PUT and four GETs, so that is 0.04 requests a checkpoint. The tail did not follow the disk. The machine's CPU was saturated:
over a whole run, with its forks and read-back, a checkpoint took 2.7 ms of the leader, 1.8 ms of each follower and 4.6 ms of the generator, but only 0.8 ms of the store. Three changes followed from a follower's profile:

| Change | Its own gain |
|---|---|
| No reservation before an ordinary pack | Three of a checkpoint's seven calls |
| The list of removed hosts is cached for 50 ms, where each call had opened a view of the catalog | 10% of a follower's CPU time, in the profile |
| A pack frees its share of the link's window when it arrives, and not when it is synced | In the model with virtual time, at 2,500 a second and a sync of 15 ms: p50 from 63 to 38 ms, and p99 from 207 to 48 ms |

With those, the build before bundles and the one with them ran alternately, three times each, on MinIO and the disk, with 12,000 mounts and 7 s at each rate.

| | Before | With bundles |
|---|---|---|
| p50 at 250 a second, ms | 32, 16, 16 | 5.1, 5.8, 5.0 |
| p99 at 250 a second, ms | 324, 22, 29 | 12, 14, 14 |
| Goodput at 2,500 a second | 923, 1,260, 1,406, most of it into growing staging files | 2,497, 2,492, 2,498 |
| Failed calls of 17,500 | 3,116, 2,331, 40 | 0 |
| p50 at 2,500 a second, ms | 4,400, 2,070, 2,230 | 15, 23, 12 |
| p99 at 2,500 a second, ms | 11,270, 8,790, 6,940 | 821, 816, 397: **the target of 100 is missed** |
| The store's CPU time, s | 222, 190, 196 | 16, 20, 16 |

Three further targets were **missed** on that one machine, in one run each with every file in memory. It used over 20 of its cores in each, and the generator was up to 0.6 s late.

| Run | Result |
|---|---|
| A backlog of 20,000 | 13.3 s. 238 of 4,500 other checkpoints and 412 renewals failed |
| A follower and then a store node killed at 2,500 a second | Goodput 2,002, and 1,376 of 50,000 calls rejected |
| 4,000 and then 16,000 a second | Goodput 3,995, and then 2,417 |

At 300 a second on a loaded machine, a follower was paused for 10 s and then killed, and then a MinIO node was killed. None of 10,800 calls failed, and the slowest took 55 ms.
The fault suite lost nothing in 473 faults on Garage and 541 on the embedded store with five servers: 56,741 checkpoints, 6,647 compactions and seven restores of the catalog. That was before the changes for full links.

## What stands in the way

- **The servers' links.** On 600 real daemons a pack averaged 57 KB, and 2,500 a second gave a goodput of 1,050. A checkpoint enters the servers four times: three copies, and the writer's read-back.
  Five links of 110 MB/s so allow 2,400 a second at best, and the followers' alone 1,900. [The changes since](save-path-overload.md#full-links) have not run on that fleet.
- **The servers' CPU.** A follower's time is spread over HTTP/2 and TLS, the scheduler, the garbage collector (11%) and the applier (14%). A stream for each host, with no call for each pack, would be the next step.
- **Reads are still one request for each pack.** An unmount reads back each pack of its earlier checkpoints, now with the bundle's index, so two GETs. The collector's traces are in proportion to the checkpoints too. The figure of 0.04 has neither.
- **A pack over 256 KiB,** such as that of a git commit, still has its own PUT, and its tagged id costs a cold read one miss.
