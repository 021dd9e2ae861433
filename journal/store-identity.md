# Proving that a store is the cluster's

## Problem

A host of 0.1.0 with a misspelled `store_dir` created that directory, passed its health check, acknowledged `unmount --checkpoint`
and deleted the layer. Every other host then read `corrupt`. A server with the same mistake wrote its backups there, and its collector
removed the rows of packs that it had not deleted. The cluster id in every key keeps two clusters apart in one bucket, and proves nothing
about which bucket that is. The fault suite missed it because every node got its store from one line of the test's setup.

## Options

| Option | Why not, or why |
|---|---|
| Compare the nodes' settings | Endpoints and paths differ between machines for one store, and are equal for two |
| A marker under a fixed key | A PUT in doubt must be repeated under that key, and on Garage a stalled first PUT can destroy the second |
| The leader reads each pack before `Publish` | Exact, but a store request on every checkpoint's critical path, from one machine, at 2,500 a second |
| A marker under a random key, named in the catalog (chosen) | One GET per node and 30 s. A write adds none once the node is verified |
| A new marker every so often | Detects a copy of the store only after the next rotation, and makes a restore of the store from its own backup a rejection everywhere |
| A probe from host to leader (chosen, in addition) | A copy has the marker too. The probe tests what a checkpoint needs: others can read what this host writes |

The probe costs a PUT, a GET and a DELETE. At every start that would be 600 synced PUTs at the moment a wiped fleet returns, so a host
records a hash of the settings that passed, and probes only when they change.

The first version let a host proceed on the marker alone if the leader could not answer its probe. Then a host that had been rejected as
a copy became verified as soon as the leader was busy. It now waits: only a host with new settings depends on the leader's store.

## Outages

The check gates writes, not the start. A host learns the marker's name from its renewals, and writes only under a lease, so it needs no
stored copy of the name, and an outage of the servers changes nothing. Reads are checked by digest and never wait. An outage of the store is
no verdict, so `/healthz` stays 200, as before.

A missing object triggers a check. Without it, a store that is replaced under a running server would make the collector report every
workspace as damaged, and the audit after a restore every checkpoint as corrupt.

## The store of 0.1.0

The first upgraded leader must not mark whichever store it has. It samples up to four packs from each of the oldest workspaces, 64 in all.

- "Any one pack" fails: the very fault that this fixes leaves packs in the wrong store.
- "Every pack" fails for the same reason, since the right store lacks those.
- "Has a backup" fails: a misconfigured leader of 0.1.0 wrote backups to its own store.

So it needs a majority. After `cluster restore` from a backup of 0.1.0, most sampled packs may rightly be gone, so there the backup that
the operator chose is the proof. A cluster with no data has nothing by which to tell two stores apart, and takes its first leader's.

## Copies of the store, and a cluster with no packs

| Case | Can it lose acknowledged data? |
|---|---|
| The collector runs on a copy | No. The catalog alone says what is dead, and a tree that the copy lacks makes its workspace keep everything. What it deleted in the copy becomes an orphan of the original (`TestCollectionOnAnOldCopyOfTheStoreLosesNothing`) |
| A catalog is restored on a copy, as a rehearsal, and later meets the original | It could: both stores had its marker, and the original's newer packs were orphans to it. A test deleted a live pack that way. A restore now writes a new marker. Deleting the old one too would stop the first cluster, and every older backup names it |
| The first leader of a cluster with no packs has the wrong store | No. Hosts write only where the marker is, so those with the intended store are rejected before any upload. This is by reading, with no test |

Still open: a server does not probe. If the leader and a host both use a copy, that host's checkpoints are in the copy only, and a later leader on the
original misses them. A probe to the leader fails for the server that is the leader, so it would need a majority of the servers. Also, `cluster recover` needs no
store and so keeps the marker, and two catalogs that an operator runs on one store delete each other's packs once collection is resumed.

## A store that is replaced under a running host

The check every 30 s left a window in which `unmount --checkpoint` was acknowledged into the wrong store, and the layer deleted. For a
directory store that takes little: its filesystem is unmounted, and any node that starts creates `.uploads` in the bare mount point.

| Option | Result |
|---|---|
| Read the marker after each PUT | 5,000 GETs in a storm of 5,000 jobs, against a budget of 100, and a round trip in every checkpoint |
| The same, shared between a host's concurrent checkpoints | Still a round trip in every checkpoint, and many GETs for each host |
| Keep a layer until the next check | The acknowledgement is still false, and the head still unreadable |
| A conditional PUT | S3's conditions test the written key, never another |
| The directory backend calls `stat` on the marker before and after each write and deletion (chosen) | Closes the window for directory stores, with no store request |

## The same on S3

The window opens when an endpoint begins to reach another service with the same bucket name and credentials: DNS or a proxy is changed, or the store
restarts on an empty disk and a script creates the bucket. With two MinIO processes behind an HTTP proxy, `unmount --checkpoint` was acknowledged in all four variants tried.

The budgets were 1.1 requests for each checkpoint of a burst, 100 GETs in a storm of 5,000 jobs, and no growth with the number of hosts. **No exact test fits them.**
Behind a proxy, nothing in a PUT's reply tells two stores apart, so a second request must come between each PUT and its acknowledgement. 100 of those in 30 s
make a checkpoint wait 150 ms on average, and still say nothing about another host's route.

| Option | Result |
|---|---|
| Verify each connection | Blind behind an HTTP proxy, and to a bucket that is created again. At least one GET for each host and endpoint: 2,400 for 600 hosts on four nodes (computed) |
| A PUT that fails on the wrong store | Conditions test only the written key. An upload id belongs to one store, but a multipart upload takes three requests. A key that the store itself generated does it for free, but Tine does not choose the credentials |
| The leader reads the marker once for a batch of publications | At 167 checkpoints a second almost every batch has one member, so thousands of GETs (computed). It misses a host that reaches another store than the leader |
| The leader reads each pack | The first design. It passes when all nodes have moved, since the leader then finds the pack in the wrong store |
| The leader reads each pack and then the marker, from one endpoint | Exact, unless the route changes between those two GETs. Three requests and 7 ms more for each checkpoint. It is `confirmations_per_minute` with no limit |
| The host keeps each pack until a later test | No request in the checkpoint, but even an idle cluster would acknowledge into the wrong store |
| The last two together: the exact test within a budget, and a copy beyond it (chosen) | Exact for large packs and up to 30 checkpoints a minute. Beyond that, a fleet-wide change is found in about 2 s, and what was acknowledged meanwhile is repaired |

The repair goes through the leader, because the host's own route may still be wrong. It writes a key for the second time, which Garage makes unsafe in general; here the
store has just shown that it lacks the key, and the copy stays until a later read finds the pack. Copies are not synced: a power loss would be a second fault.

| Measured on one shared machine, MinIO, three servers | Before | Chosen | No limit |
|---|---|---|---|
| The servers' GETs from the start to the end of a storm of 600 jobs in 15 s on 4 hosts, 7 runs | 7 to 10 | 51 to 62 | 1,219 to 1,227 |
| p50 of `tine checkpoint` with 10 KB, the CLI's start included; three clusters interleaved, 3 x 200, load 9 to 14 | 50.3, 50.6, 48.9 ms | 50.5, 51.4, 48.7 | 57.1, 57.4, 55.8 |
| p99 of the same | 97, 83, 64 ms | 74, 78, 65 | 126, 96, 75 |
| Import of 320 MiB | 1.83, 1.51, 1.49 s | 1.91, 1.64, 1.64 s; 82 to 86 GETs | |

The storms' own latencies showed mostly the machine's load, of 10 to 200: p50 was 17 to 41 ms before, and 14 to 132 ms after; p99 33 to 331 ms, and 35 to 1,183 ms.
In a simulation with the real budget and timers, a storm of 5,000 checkpoints in 30 s cost 53 GETs on 50 hosts and on 600 (one run each). An import of 2.3 GB costs about 600.

**A false alarm.** The collector deletes a batch of packs before their rows. A host that had its copy of such a pack confirmed in between got "missing": the leader logged an error,
became strict for a minute, and uploaded the garbage again. Three of nine benchmark clusters showed this, each at its first collection. The first fix reported the packs of the
collector's latest batch as orphaned. That set was in memory, and it was one case of several: see [false-store-alarms.md](bugs/false-store-alarms.md).

**What remains,** only beyond the budget:

- A checkpoint can be acknowledged with its pack in the wrong store and on its host. Other hosts cannot read it until the repair, and the loss of that host leaves only the wrong store's copy.
- A host removes copies on the evidence of its newest pack. A change that is undone before any test or failed read meets it is never found.
- A constant rate of tests makes one host's wrong route last longer in a large fleet: about 20 minutes on 600 hosts (computed), unless a read misses one of its packs first.

Holding small packs on the servers until they are confirmed would remove the dependence on the host.
