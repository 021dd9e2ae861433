# Overload of the save path

**Problem.** On 600 daemons, 1,000 checkpoints a second fell to 259, and 35% failed. On one Garage machine the store's goodput fell from 82 to 7 packs a second in 50 s, and 5,234 of 9,854 PUTs were canceled in flight.
`tine bench fleet` had not shown it: its hosts shared one request limit, and sent no read-back and no confirmation. Each now has the daemon's own path.

| Cause | Change |
|---|---|
| A host canceled a staged pack's PUT after 10 s, even once the store had acknowledged it. The leader then wrote the pack again | A PUT that was sent is finished, unless the store is silent for 10 s. One that still waits on the host is canceled, at once if a bundle will take the pack |
| The leader's flush had the share of one host, and the excess of all | [Bundles](bundles.md) are written by the followers, outside the limit, and bounded by count and bytes |
| Full servers sent every host back to single PUTs, which cost the store 50 times as much for each byte | While the leader reports that bundles are being written, a small pack waits for room, for half of its call's timeout |
| Nothing was ever rejected, so the wait grew until every mount had a call | A host rejects `checkpoint` while its calls under way would need over 8 s |

## Where to reject

- **On the servers.** They already bound their queues at 1 s, but a host retries, so the queue moves to the hosts. Only the host knows how long its own is.
- **By the age of the oldest call.** A host stages its newest pack first, so one old call says little, and one hung call would reject all others.
- **By the count of calls.** A fleet that saves 20,000 mounts at once has 33 on each host, and is not overloaded.
- **By count over recent rate** was chosen. It first needed 16 calls for 2 s and a success among them, so a burst and an outage are not rejected. A bound of 5 s would have rejected ordinary calls during a backlog that meets its target of 10 s.
  The servers serve the hosts in turn, so the hosts that ask for the most reject first. The checkpoint of an unmount or a job's end is never rejected, since nobody would repeat it.

## Measured

These are single runs on a loaded machine, with three servers, three Garage nodes in memory, 40 simulated hosts and packs of 100 KB.

| Bottleneck | Offered a second | Goodput | Notes |
|---|---|---|---|
| Staging files of 64 MiB | 100; 200; 800 | 100; 200; 284 | The files hold about 560 packs, each for 1.5 s |
| A store that is paused for 95% of the time, and files of 128 MiB | 60; 120; 500 | 60; 76; 40 | The store took about 47 a second throughout, and the files absorbed the rest until they were full. So 10 times the capacity kept about 85%. About 420 packs waited for 30 s and then sent their own PUT |

In the first run the writers had spare capacity, and wrote up to 40 small objects a second, since packs arrived seconds after their slots. In the second the late packs joined bundles that were still queued, and
the writers made one or two objects a second. So late packs cost requests only where the store has them to spare, and no limit on builds was added.

## Full links

On 600 real daemons with 10 mounts each, 2,500 checkpoints a second of 57 KB gave a goodput of 1,050 and a median of 16 s, with almost no rejection. The servers received 36 (the leader), 45, 85, 111 and 115 MB/s at their peaks, and a third of their CPU was idle.

| Cause, from the code | Change |
|---|---|
| No host had 16 mounts, so none could reject | While most servers are busy or full, 4 calls that need over 3 s suffice. That also rejects ordinary calls during a large backlog. Without such a report a slow test machine would reject too, so the first bounds remain |
| A busy follower ranked before an idle leader | The leader takes packs once the followers are busy |
| The first receipt shortened the wait for the others to twice its own, so unequal queues caused a fourth copy | That holds only while at most one server is busy |
| A reservation that timed out could fail the pack, whose next try sent every copy again | A pack that has a receipt asks a busy server again |
| A window of 1 MiB gives 50 MB/s if a loaded host takes 20 ms to use its grant. This is a guess at the two slow followers | It is 2 MiB for small packs. A heartbeat then waits 20 ms instead of 9 |

The first version deadlocked: the backlog asked the staging client for the overload under its own mutex, while that client asked the backlog for its count under the other. The unit tests and
the model use each alone. A run of `tine bench fleet` past capacity showed it within seconds.

In the model with virtual time and links of 90 MB/s, a burst of 2,000 packs gave the leader 0.62 copies of each instead of 0.29, and a follower 0.67 instead of 0.74; p99 fell from 432 to 370 ms.
With 600 hosts and 12,000 packs of 57 KB in 2 s, each server received 0.60 or 0.61 copies, and the slowest took 4.6 s, which is the links' limit. The model has no read-back and no slow host.

## Full processors

[Deltas](checkpoint-bytes.md#deltas) cut a pack to about 5 KB, and the processors then filled before the links. Every guard above counted bytes, so **the smaller packs made overload worse**: a backlog took 47 s, and a dead follower cost 44% of the calls.
The servers' metrics showed thousands of confirmations, so hosts had sent their own PUTs. A build that printed each error of staging showed why: nearly all were timeouts.

| Cause | Change |
|---|---|
| A host's share was in bytes, so it staged 16 packs at once instead of 2 to 4 | A pack counts as 20 KiB or more |
| A host with a backlog reserved before each pack, which doubled the requests | A pack of up to 12 KiB needs no reservation on a follower |
| No window was full, so no server said that it was busy, and each pack was hedged to all five | No hedge precedes the first receipt, and the next waits twice as long as that took, up to 1 s |
| A timeout counted as an outage, and the pack's own PUT cost ten times as much | A server that takes other packs meanwhile is waited for |
| Once the writers were 4 s behind, every server fetched every pack | Not while the oldest packs are still being stored |
| The runtime's garbage collector took a sixth of a server's CPU time | A busy server's heap may grow by 384 MiB between two cycles |
| The collector's traces could take every processor of the leader | They get about a third |

Five servers with three cores each, four MinIO nodes and the generator shared one VM of 32 cores, with every file in memory. The 600 hosts were **simulated**, in one process, with packs of 5 KB.
Each cell is one run. The hypervisor withheld between 1 and 284 s of processor time from a run, which is in parentheses, so only the large differences count. No change was measured alone.

| | Deltas alone | With the last three changes, twice | With all |
|---|---|---|---|
| 2,500 a second for 15 s, with a follower and then a store node killed: failed calls of 37,500 | 16,543 (88 s) | 10,987 (78 s); 302 (52 s) | **0** (1 s) |
| Its p50 / p99 / slowest, ms | 19,910 / timeouts | 1,380 / timeouts; 155 / 5,280 / timeout | **4.8 / 135 / 271** |
| A backlog of 20,000 beside 250 a second, s | 46.6 (284 s) | 12.2 (15 s); 18.5 (11 s) | **4.8** (2 s) |
| Other checkpoints that failed meanwhile, of 2,000 | 1,199 | 318; 489 | 0 |

The last column had the quietest machine, so part of its gain may be that. In its backlog the leader still wrote about 125 single objects, probably for a bundle that had used all of its numbers.

With 400 **real** mounts on eight hosts, 1,200 checkpoints a second and a collector that ran without pause for half of the time, the middle build gave 7.4 / 87 ms between collections and 22 / 149 ms during them (2 s withheld).
A mean call spent 0.5 ms in the capture, 3.2 ms in the build with its staging, and 18 ms in the publication. In a noisier pair the last three changes took p99 from 224 to 107 ms between collections, and from 304 to 244 ms during them.

I also let the collector commit two commands at a time instead of eight while hosts waited. Its one run had 100 s withheld and showed no gain, and it finished four cycles instead of seven, so it was not kept.

### What stands in the way

- **The leader during a collection.** It used 2.4 of its 3 cores over that whole run, against 1.2 for a follower, and the publication was four fifths of a call. A trace reads every node of a workspace again, at about 100 µs each, however few checkpoints have died.
- **The applier.** A checkpoint takes it about 0.2 ms on every server, a third of that for the record of its bundle. That is half of one core at 2,500 a second, and it is serial.
- **Goodput at four times the capacity** was not measured again.
- **An unmount still reads each live pack of its earlier checkpoints,** with two GETs. Without that, the real run above made 0.07 store requests a checkpoint, over half of them the leader's, whose collector never paused, and the simulated one about 0.02.
  One host's packs hardly share an object, so only the servers can batch these reads, and only if one read of an object answers for later unmounts. For mounts that live 30 minutes at 250 checkpoints a second, I estimate 0.12 requests
  a checkpoint if a result is valid for a minute, and 0.012 for ten. That either accepts a result that is minutes old, or keeps each layer for that long after its unmount. Neither is built.
