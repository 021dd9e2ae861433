# Staging and the control path

## The problem

[Rule 7](checkpoints-in-a-store-outage.md) says that staged bytes delay no heartbeat, renewal or fork. In a backlog on one machine, the p99 of renewals was
[344 to 641 ms](staging-on-the-hosts.md#measurements) with staging, and 55 to 125 ms without. The guess was that the servers lacked CPU.

## The guess was wrong

One run each of `tine bench fleet --upload` with 50 simulated hosts and a backlog of 10,000 packs of 47 KB, on three servers with their disks on tmpfs.
Other work held the 32-core machine at a load of 230.

| | Staging off | Staging on |
|---|---|---|
| p99 of renewals, as the generator saw them | 1,150 ms | 1,860 ms |
| The generator's own lateness, at most | 2,055 ms | 4,323 ms |
| Mean of renewals inside the leader | 27 ms | 37 ms |
| CPU of each server in the backlog's first 5 s | | 0.4 cores |
| CPU of the leader, and of each follower, in the whole run | 24 s, 8 s | 28 s, 16 s |

The generator is one process for all hosts. With staging it encrypts three copies of each pack instead of writing one file, and its renewals wait in its own run queue.
So one machine cannot show the rule either way. The errors of the earlier run did not recur, and their cause remains unknown.

The profiles did show a fault: the leader spent about as much on staged packs as a follower, although hosts should prefer followers.

## A model that does not depend on load

This kernel has no `netem`. So `internal/staging/fleet_test.go` runs the real `Hedger`, `Client` and `Service`, with TLS and HTTP/2, in the virtual time of `synctest`.
Each machine has a FIFO link of 90 MB/s each way, a round trip takes 2 ms, and a disk writes 200 MB/s with 1.1 ms for a sync. A PUT takes 20 ms and an exponential 6 ms,
at 580 a second unless stated. A heartbeat's delay is the length of a server's inbound queue, sampled each millisecond.
**CPU time, the Raft log, `Publish`, and the servers' fetches and flushes are not in the model.** Each figure is one run with five servers.

| Case | Hosts | Upload, before | After | Copies on the leader, before | After | A follower's heartbeats after: p50, p99, max |
|---|---|---|---|---|---|---|
| 250 a second, a fifth of them 180 KiB: p50 / p99 in ms | 50 | 5.5 / 15.8 | 5.5 / 16.0 | 0.08 | 0.00 | 0, 0.6, 3.1 ms |
| The same | 600 | 7.7 / 16.1 | 7.5 / 15.9 | 0.45 | 0.00 | 0, 0.6, 2.9 ms |
| 2,500 a second, on a store that takes 10,000 | 50 | 24.6 / 47.3 | 22.2 / 44.8 | 0.09 | 0.00 | 0, 2.9, 4.5 ms |
| A backlog of 20,000: its end | 50 | 7.1 s | 7.1 s | 0.01 | 0.00 | 5.4, 6.6, 24 ms |
| The same | 600 | 7.1 s | 6.7 s | 0.19 | 0.00 | 5.4, 6.6, 12 ms |

With three servers the backlog takes 9.1 s. The links allow 7.8 s with five and 10.4 s with three, and the store takes the rest.
At 2,500 a second the p99 of the leader's queue fell from 19 ms to 0.

So the window of grants worked as designed, and **the rule holds as a bound, not as zero**: a commit waits about 5 ms more in a backlog, against an election timeout of 400 ms.

| Change | What it gained |
|---|---|
| A rejected optional pack goes to no other server, and its host pauses such packs for 250 ms. Their rate is 32 MiB/s instead of 16 | At 2,500 a second, the leader's copies fell from 0.09 to 0.02, and the p99 of its queue from 19 to 7 ms |
| A late server is probed at once, instead of within a second | Nothing measurable: the leader still got 0.45 copies on 600 hosts. It bounds how long a real delay demotes a follower |
| A hedge adds one server instead of all, and the mean starts at 6 ms instead of 0 | The leader's copies fell from 0.45 to 0 |
| A host's concurrent packs shrink from 8 to 2 as the fleet grows | With the change above, 0.19 to 0 copies and 7.1 to 6.7 s on 600 hosts. They were not separated. The collapse that I expected from rejected reservations did not occur before it either |
| The flusher reads other servers' packs within the bound on fetches | Not measured. It had 64 packs of up to 1 MiB in flight |

## The serial steps of a staged checkpoint

| Step | Round trips | Syncs | Beside it |
|---|---|---|---|
| Capture and build | 0 | 0 | From the capture on: the layer's sync, and that of the request's intent |
| Stage | 1, or 2 if the pack is over the host's share of 4 MiB | 1 | The PUT, and the host's copy of the pack |
| `Publish` | 2 | 1 | |
| Reply | 0 | 0 | `RecordStored` follows it |

That is 0.9 + 1.5 + 5.5 + 5.9 = 13.8 ms at 2 ms a round trip, so **the p50 of 12 ms is out of reach** there. Two further overlaps were rejected:

- **Sending `Publish` with the packs,** and having the followers acknowledge to the leader, saves half a round trip. The layer's sync of 5.4 ms must still come first, and the model would need a new protocol.
- **Reserving before the build** saves 2 ms for packs over the share, which is 84 KB on 50 hosts. It would hold the window for builds of unknown size and length.

On one machine at a load of 80, with 25 ms added to the store and 40 checkpoints a second on real mounts, two alternating pairs gave
36 / 52 and 34 / 43 ms without staging, and 12 / 33 and 9 / 22 ms with it. The medians of the read-back were 137 and 89 ms without, and 136 and 77 ms with,
so the slower read-backs of [the comparison](second-store.md) did not recur.

## Git commits

`git add` rewrites the whole index, and the checkpoint reads it to find the changed chunks. At 100,000 files that is 14 MB: the checkpoint took about 110 ms at a load of 130,
and its pack had 330 to 390 KB. So **the p99 of 25 ms cannot hold for git commits in a large repository**, with any store.
The benchmark's first `git add --all --force` also bypassed git's caches and took over 10 s, which its other turns then measured.

## On separate machines: one slow follower

bb11993 ran once on 50 hosts, five servers of 4 cores and four MinIO nodes, with a round trip of 3 ms and the default file. There was no error and no election.
The hosts followed a trunk of 2M files meanwhile, from the second row on.

| Case | Result, p50 / p99 | Target |
|---|---|---|
| 250 a second | 26.5 / 54 ms. The p50 was 21 ms for 8 s, and then 30 ms. A bare PUT and commit took 24 ms | 12 / 25 ms |
| The whole store paused | 22 / 50 ms | Twice the healthy p99 |
| One store node paused from 10 s on | Unchanged until 16 s, and then up to 0.9 / 2.8 s | The same |
| A backlog of 20,000 | 18.4 s, with renewals at 7 / 44 ms | 15 s |
| 2,500 a second, of 20 KB, on that store | 576 / 1,930 ms | p99 50 ms, on a faster store |
| During collection | 0.98 times the p99 | 1.3 times |

In the third row a quarter of the checkpoints stayed fast, and the others shared one delay that rose and fell together on all hosts. A host picks three of four followers, so a quarter of its packs avoid
any one of them. **The inference is one follower with a slow disk or link.** The servers' disks were not sampled, so that is not confirmed. With such a follower the model shows the symptoms of the first, third and fourth rows:

- A server that said it was busy got a hedge delay of 1.25 s, although the others were idle. The immediate probe also restored it at once, since a slow disk still answers.
- Its rejection of an optional pack sent that pack, and the host's next ones, to the store.
- A backlog went at the rate of the slowest follower. The PUTs and the staging also both went oldest first, so they took the same packs, and their rates did not add up.

My first model had a slow link, and showed nothing: the hedge came before the server ever became busy. The figures below are one or two runs of the model each.

| Case | Before | Hedge at three times the first receipt, busy followers last, newest pack first | Also: that hedge always, and a late follower counts as busy | Also: an optional pack tries an idle follower |
|---|---|---|---|---|
| A disk of 3 MB/s, the store down: p50 / p99 in ms | 32 / 1,255 | 27 / 166 | 5 / 21 | |
| A disk of 1 MB/s, the store healthy | 25 / 44 | | 5 / 23 to 31 | 5 / 20 |
| 4,000 at once, one link of 25 MB/s and four of 65, a store of 1,000 a second | 3.9 s | 1.9 s | 1.9 s | |
| 2,000 at once, a store and one server of 500 a second each. Only the order matters here | 3.2 s | 2.3 s | 2.3 s | |

At 3 ms a round trip, an unchanged checkpoint took 8.7 ms. A staged one adds the build, a round trip, three copies and two syncs, so its floor on those machines is about 16 ms.

## Resident workspaces

A resident workspace did not stage, so that a trunk's head stayed forkable. But any 8 mounts in an hour made a workspace resident: a review of each checkpoint,
the benchmark's read-back, or a best-of-N. Such a job's checkpoints then failed in an outage, and its coordinator listed the whole tree for it.

| Option | Result |
|---|---|
| Count only forks | A best-of-N is still resident, and a trunk that jobs only mount read-only never is |
| A fork by name takes the last complete checkpoint | Rejected: a fork right after a checkpoint would silently lack its changes |
| Fork a staged checkpoint | Rejected: the mount would need the servers in order to read |
| Every workspace stages, a resident one only when the store is late. A trunk's writer opts out with `--no-staging` | Built in 50e1bff, and withdrawn. By default one small checkpoint of a trunk in an outage made its head unforkable for the whole fleet, which release 0.1.0 never did |
| **A resident workspace waits for the store, and fewer workspaces become resident** | Chosen. One writer waits with its changes intact, and every job can still start |

The price is that the parent of a best-of-8, and a workspace in the hour after its import, cannot checkpoint in an outage. Their forks can.
`--no-staging` stays, for a trunk that is forked too rarely to be resident.
A mount that is no fork now counts only if it repeats the previous mount's snapshot. Two reviews of each of 8 checkpoints still make a workspace resident.

## One paused store node, with real processes

Five servers, four MinIO nodes on tmpfs and three hosts with 60 real mounts ran on one machine, at a load of 106 to 148. Each run had 250 checkpoints a second for 30 s,
and every second run had one node stopped with SIGSTOP from 10 s on. There was no error.

| p50 / p99 in ms | First pair | Second | Third |
|---|---|---|---|
| Healthy | 40 / 161 | 34 / 139 | 32 / 159 |
| One node paused | 35 / 136 | 30 / 129 | 21 / 102 |

In a further run the staged packs grew by 250 a second throughout the pause, so to Tine one paused MinIO node is an outage of the whole store.
The cluster's 1.9 s did not appear. **That does not show a cure:** bb11993 was not run here, and these servers have no slow disk.
Residency was not the direct cause, since the read-back follows the timed part. It may have added load: that run had 269,000 peer requests and 711 CPU seconds
on the hosts, against 18,000 and 327 with the whole store paused, as listings of earlier runs' workspaces would cause.

## A long outage on servers with one core

7de22b2 ran for 10 minutes without a store on separate machines, with 150,000 staged packs in the end. The p50 was 890 ms, with 11,800 errors.
Once the store was back, each leader lost its term about 60 s after it had won it, which is the collection interval.

The reproductions had five server processes with `GOMAXPROCS=1` and 250 simulated checkpoints a second, at a load of 100 to 150. Each is one run.

| Cause | Change | Before | After |
|---|---|---|---|
| Each pass looked up every pack of the file in one loop, a quarter of the leader's CPU time. Every 10 s the fetcher also listed all staged packs | Only new packs are looked up, in pages, until the catalog's count shows that a ninth is stored. Only a corrupt copy starts a listing. The two were not separated | With 103,000 staged packs, p50 / p99 of 32 / 397 ms | With 110,000, 16 / 101 ms |
| A collection had up to 64 × 8 × 9 goroutines, and a heartbeat waits behind all that are runnable | 16 on one core, and they yield at each node | During a cycle of 5,800 packs, 136 of 3,750 checkpoints found all 200 mounts still waiting. The cycle took 5.3 s | None, a p99 of 80 ms, and 5.6 s |

The first change left the servers' total CPU time as it was, at 10.6 s on the leader: it removed long stalls rather than work. Each pass still copies the file's index.
The second reproduction showed the stall but no election. Neither change has run on separate machines for 10 minutes.

## Git commits at 2M files

[The sizes](../docs/design/staging.md#during-an-outage-of-the-store) follow the number of changed chunks of the index more than its size. At 2M files the index has 287 MB, and such a checkpoint took
1.5 s at best and 11 s at worst, at a load of 55 to 105. At 200,000 files it took 0.17 to 0.87 s.
I left the limit at 1 MiB. It is also the window of grants, so 4 MiB would let a heartbeat wait for 47 ms instead of 12.

With the store paused, three commits of one file at 200,000 files were staged, in 0.2 to 0.5 s. **At 2M files the same timed out.** Those hosts had 600 MiB of cache each
for an import of 4.6 GiB, so the likely cause is a node that no cache had. That is not confirmed.

## The 22 s after a reboot

I restarted a host with an empty cache, no peers and no store. `host status` took 37 ms, and the mounts were writable 70 ms after the servers had replied.
Only `tine status MOUNT` took 21 s: it lists the changes, needs a directory that no cache has, and reports an incomplete list once the store has served nothing for 25 s. I left that as it is.

## Fetches and flushes in a backlog

On 200 real hosts a backlog of 6,700 was acknowledged at 675 a second, and the target needs 1,340. The servers were bound by the CPU cost of packets.
They received 15 to 20 MB/s, and also sent 6 to 24 MB/s: after 2 s, two more servers fetch each pack, and the leader flushes it.
A pack so crosses the five servers' interfaces eight times, of which its acknowledgement needs three. On the four followers alone it is six and three, so deferring the rest can at most double their rate.

In a backlog the fetches and the flush now start after 20 s. **The gain is not measured:** the model has no fetches, and one machine has no such cost of packets.

| Signal of a backlog | Result |
|---|---|
| Any host waits for a grant | Rejected unmeasured: one slow sync at a steady rate would set it |
| The length of the queue for grants | Rejected unmeasured: grants expire after 50 ms, so they pass at least 20 MB/s, and on a slower link the packs queue in the network instead |
| **Over 4 MiB/s of urgent packs wait for a grant, or miss its timeout** | Chosen. Hosts avoid the leader, so it polls the other servers twice a second while a pack is over 1 s old |

In the model with 200 hosts and no store, 250 a second set the signal on no server: with three servers and git commits, with five on links of 17 MB/s, or with one disk of 3 MB/s.
A backlog of 2,000 on those links set it on all five. Each is one run.

Three real servers in one process, two of them flooded with reservations, then flushed one pack as follows. These are single runs of a test that depends on timing, and is not in the suite.

| At 5 s | The pack was stored at |
|---|---|
| Nothing changes | 20.0 s |
| The reservations end | 7.7 s |
| A call waits for the pack | 5.1 s |
| A server is removed, and the store returns | 5.3 s |
| A disk is replaced, and the store returns | 5.5 s |

The seven rules hold, since a published pack is on a majority. The price is that it stays on only that majority for longer:
`cluster recover` after the loss of a majority's disks in a backlog can lose about 20 s of staged checkpoints instead of 2 s.

## Bottleneck and roofline of each target

The rooflines are computed for a round trip of 3 ms, links of 90 MB/s and a store that takes 580 PUTs a second.

| Case | On separate machines | Roofline | Bottleneck |
|---|---|---|---|
| 250 a second, target 12 / 25 ms | 22 / 51 and 26 / 54 ms | About 16 ms | Three round trips and two syncs in series. A host's profile has no large item: compression is 28% of its CPU time, and system calls 17% |
| The store paused, target twice the p99 | 22 / 50 ms, and 31 / 1,890 with one node | The healthy latency, since no step needs the store | The slowest of three followers, by inference. In a long outage, the passes over all staged packs |
| A backlog of 20,000, target 15 s | 18.4 s | Three copies of 940 MB over four links take 7.8 s, or 6.4 s with the store's share | The slowest follower, and the store and the servers taking the same packs |
| 2,500 a second, target 50 ms | 1,615 a second, p99 1.9 s | That store takes a quarter of the rate, so the target's condition did not hold. Every server then needs every pack: 51 MB/s in, on its link and its disk | The followers' links and disks, by inference. The tunnel uses their cores too |
| During collection, target 1.3 times | 0.98 times | 1 | None on four cores. On one core, the collector's goroutines |

At an offered 2,500 a second on one machine, of which 1,150 were acknowledged, the leader used 1.4 cores and a follower 1.0. The leader's profile was flat:
handlers 18%, system calls 13%, applying commands 11% and Go's collector 11%. I changed nothing there.

One process with 600 simulated hosts, 40,000 mounts and a backlog of 20,000 had 998 failed publications and 1,177 failed renewals at a load of 160, and no election.
The generator was up to 2.4 s late, while renewals took a mean of 52 ms inside the leader. As above, one machine cannot decide this case.
