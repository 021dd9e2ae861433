# The design target: 1,000 daemons and 100,000 mounts

The question is [the sixth](where-the-time-goes.md#the-sixth-question): does that size hold 2,500 checkpoints a second through the worst failures, and what breaks first?

## Method

200 machines with three cores and 12 GiB ran five daemons each. Five servers had eight cores, four MinIO nodes had four, and one machine imported the 2M-file trunk. All hosts and mounts were real.
The machines are virtual, share their processors with other tenants, and talk through tunnels that use their own cores. Settings are the defaults, but for a cache of 3 GiB, a headroom of 512 MiB and no BPF.
The servers' build also served Go's profiles on its metrics port. Each mount read 200 files first. Workspaces kept their last three checkpoints, and those of the hosts to be destroyed kept all.

One `tine bench mixed` of 480 s carried the load, with `--ledger`. `scripts/fleet` killed and paused nodes and deleted the hosts' disks. The machines' provider cut the power, destroyed the store node and made the partition.
The tables count the 850 daemons that were neither destroyed nor cut off, and their percentiles are of the calls that succeeded, with the failures beside them.

## The first run

The build is fa1d124a. The fresh storm, of 5,000 recorded jobs in 30 s after an import of 39 s, had a ready p50 of 74 ms and a p99 of **1.82 s**, and no job failed.
The slowest 1% ran on 17 machines that lost 44% of their time to the hypervisor, and two thirds of them arrived in the first 5 s. Creating the 100,000 mounts then took 47 s, with no error.

| From, s | Event | Checkpoints: p50 / p99, ms | Failed |
|---|---|---|---|
| 0 | 2,500 a second, with collection | 57 / 1,004 | None |
| 60 | A storm of 5,000 in 30 s: ready p50 296 ms, p99 1.54 s | 132 to 329 / 574 to 956 | None |
| 105 | The leader is killed. The election took 0.7 s, and the slowest call 3.6 s | 406 / 2,934 | None |
| 125 | The next leader is paused for 4 s. The election took 1.8 s | 1,288 to 3,033 / 5,607 to 9,443, **for 55 s** | 4% rejected as overloaded |
| 150 | A follower loses power, and returns 10 s later | Within the previous row | |
| 180 | A store node is destroyed. MinIO answered nothing for 20 s | 71 to 142 / 420 to 2,001 | 18 |
| 200 | 50 hosts are destroyed, as the store returns | 310 to 6,615 / 4,563 to 15,667, for 50 s | 12% rejected |
| 230 | 100 hosts are cut off for 30 s | Within the previous row, then 186 / 501 | |
| 290 | All servers are killed for 135 s, past the grace window of 120 s | | All, as promised |
| 425 | They return, and 20,000 mounts checkpoint at once beside the 2,500 a second | 11,285 / 20,617, and 330 / 1,030 after 35 s | 35% of the steady calls in those 35 s, and 13 of the backlog |

All mounts turned read-only 110 to 111 s into the outage, and were writable again at most 7.5 s after the servers were started. The backlog took 29 s at p99 and 34 s for its last.
A daemon with 100 mounts had about 500 MB resident, and the leader up to 2.6 GB.

**Nothing was lost or wrong.** The surviving hosts read back 73,371 heads and storm checkpoints themselves. Then every host's disk was deleted, and at last all 200 machines were destroyed.
One empty daemon read, from three store nodes of four, all 25,019 checkpoints of the 50 hosts that were destroyed under load, and a random 18,999 of the others' last three.
Twelve of those had been displaced by later checkpoints whose replies were lost, which their workspaces' heads confirm. Every other one had its edited package byte for byte.

### What broke first

| Order | What | Measurement |
|---|---|---|
| 1 | The leader has 1.4 times the capacity that the load needs, and its background work takes that margin | After each disturbance it collected from cold caches, with 371,000 traced nodes, 21,700 reads and 30 to 40 MB/s, and once wrote a full backup of 284 MB. It used 5 to 6 of its 8 cores, and goodput fell to about 1,200 a second |
| 2 | Collection | The first leader finished cycles in 3 s. No later one finished a cycle, and 855,000 checkpoints were in the catalog at the end, where retention keeps about 330,000 |
| 3 | Cold reads of many different checkpoints | See below |

My first read-back asked all 1,000 emptied daemons for eight checkpoints each at once. **Two thirds timed out after 60 s, and 17 reads gave `EIO`.** About 45 a second completed.
A cold checkpoint with a history took about seven GETs, each a range of a bundle. The three MinIO nodes served 250 to 450 of those a second, at 80% of their processors, and each sent 200 to 300 MB/s, nearly all to the other two.
My reading is that MinIO decodes a whole erasure block for each range. So bundles moved a cost from writing to cold reading, and the trunk's return to the caches competed for the same store.
With 48 reads at a time there was no error: 191 checkpoints a second where they shared their history, and 69 for the random ones. Reading a bundle whole, once for the fleet, is the design to try.

## The second question

Collection now has 64 commands in flight, keeps the trunk's blocks, and slows down while other commands queue. On the same timeline, does it keep up, and does the leader recover sooner or later than before?

## The second run

The build is 008259d7, on new machines of the same sizes, with other seeds. The fresh storm had a ready p50 of 97 ms and a p99 of **1.87 s**, after an import of 43 s.
5,000 jobs in 3 s on those hosts then had a fork p50 of 532 ms and a p99 of **771 ms**, and a ready p99 of 1.21 s. No job of either storm failed.

| From, s | Event | Checkpoints: p50 / p99, ms | Failed |
|---|---|---|---|
| 0 | 2,500 a second | 55 to 177 / 318 to 610 | None |
| 50 | A cycle of collection, and from 60 s the storm: ready p50 1.05 s, p99 2.45 s | **947 to 1,642** / 2,674 to 4,732 | 0.4% rejected, **with no fault** |
| 105 | The leader is killed. The election took 0.8 s | 972 to 1,183 / 3,186 to 4,368 | 0.1% |
| 125 | The next leader is paused for 4 s, and a follower loses power at 150 s. The election took 0.7 s | 401 to 1,985 / 810 to 6,764 | 1.3% |
| 180 | A store node is destroyed, and 50 hosts at 200 s | 67 to 152 / 348 to 660 | None |
| 210 | The bundles that waited for the store are written. 100 hosts are cut off from 230 s | 534 to 5,720 / 1,900 to 13,368, for 40 s | 8.5% |
| 425 | The servers return from the outage, with the backlog | 7,723 / 15,397, and 73 / 399 after 45 s | 35% of the steady calls in those 45 s, and 15 of the backlog |

The mounts were writable again at most 12.5 s after the servers were started, and the backlog took 28 s at p99. The leader had up to 3.2 GB resident.

**Again nothing was lost or wrong.** The hosts read back 70,055 checkpoints. After the destruction of all host machines, one empty daemon read all 25,301 of the destroyed hosts and a random 9,500 of the others, of which ten had been displaced.

The leader recovered better from the faults, and collection's store reads fell from 21,700 to 2,400. But the minute before the first fault was worse, and collection still finished no cycle under this load: 826,000 checkpoints remained.
The leader's applier took 92 s for commands that took 60 s on a follower, so whatever else the leader computes slows it.

## The third question

One run on each of two sets of machines cannot say whether the changes to collection caused that worse minute. On the same 40 machines, in turn, what do they cost the checkpoints, and what do they free?

The machines are as in "Checkpoints with collection" of [the other entry](where-the-time-goes.md), with three daemons on each host machine. 30,000 real mounts saved 2,500 checkpoints a second for 130 s, on a new cluster each time.
The builds ran in the order new, old, new, old, new; a third run of the old one did not fit. No checkpoint failed. My time limit cut the read-backs short, and lost 11 of the 120 samples files of the first run.

| | fa1d124a | 008259d7 |
|---|---|---|
| Checkpoints freed, of about 235,000 that retention had released | 27,931; 42,338 | **86,327; 88,553; 112,363** |
| Packs freed | 3,078; 5,322 | 12,175; 16,322; 20,523 |
| The collector's store reads | 9,364; 10,185 | 1,860; 1,956; 2,283 |
| Checkpoint p50, ms | 48; 69 | 73; 91; 63 |
| Checkpoint p99, ms | 660; 695 | 458; 1,151; 461 |

The changes together free nearly three times as much, for a median that is about 30% higher and a p99 that varies more than it differs. They stay. Their separate gains were not measured.
About 700 checkpoints freed a second, the idle first interval included, is still far from the target of 5,000, and below the rate of creation. My guess that traces take the applier's processor is untested: I wrote a slower pace for them in an overload, and did not keep it.

What stands in the way is the one applier, which both checkpoints and collection need, at about 230 µs a checkpoint. At the user's 250 a second it has fourteen times the capacity.
