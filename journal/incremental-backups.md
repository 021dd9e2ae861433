# Incremental backups

## Problem

A backup was a full copy, once an hour. So the loss of all servers' disks cost up to an hour of acknowledged checkpoints, and each hour cost the whole catalog.
At 3M checkpoints a copy took 1.3 GiB and 7 s. At 250 checkpoints a second the catalog grows by about 11 GB a day, so after 73 days a copy would have taken its whole hour.

The targets were a loss of at most ten seconds, and about twice the bytes of the changes, with no commit waiting for the store.

## What to ship

| Option | Result |
|---|---|
| Pebble's new tables | Each shipment needs a flush, which makes a small table every 2 s. Compaction rewrites each row several times, and all of that would be uploaded. A new leader has other tables. Not built |
| The rows that each command writes | A restore would need no state machine. But the applier would have to keep its batches for the shipper, and after an outage or an election nobody has them. Not built |
| The committed Raft entries (chosen) | They are on disk already, on every server, with the same index. A logged command keeps its effect in every later release, so a restore can replay them. The applier does nothing new |

The leader reads its own log every 2 s. That leaves room within ten seconds for one lost request, with its timeout of 3 s, and for the 1.5 s in which the last packs are staged.
An outage needs no buffer: Raft truncates as before, and a leader that finds its next entry gone starts a new log with a full copy, called a base.

A base is due once the log has the bytes of the last base. The catalog's present size was the first idea for that threshold. But a command compresses to two fifths of the rows that it adds,
so the log of a growing catalog would never reach it, and a restore would replay all history.

## One history

Within a generation, Raft gives each index one committed entry, so the segments of a deposed leader and its successor may overlap. That is not enough, in three cases.

| Case | Rule |
|---|---|
| A sole voter starts on an old disk, and commits other entries at the same indexes and terms | Each position has a running SHA-256. A leader continues a log only if its own entries give the last segment's digest, and a restore checks all of them |
| The base has entries that were never shipped, and that old disk then ships others | The manifest follows a flush of the log, and names its position |
| The last segment is visible, but its PUT was in doubt | A new leader ships it again |

A chain of segment names was the other way to link them. It forks wherever two leaders overlap, so a restore would have to walk it backwards, one request at a time.

A restore stops with an error at a segment that it cannot use. Going on silently to the earlier point would be irreversible once that catalog serves, and the operator may have the object elsewhere. `--stop-at-gap` accepts the loss.

Each hourly copy used to be independent, and now one lost segment ends all that follow. So every hourly backup lists the chain, and reads a 24th of it.

## Collection

The newest backup keeps its packs, by deferring their deletion until the next one. Three designs were considered for the log.

| Option | Result |
|---|---|
| Defer until the next base | Garbage would stay for months |
| Treat each segment as a backup | Two more commands every 2 s, and every dead pack would pass through the table of deferred ones |
| Flush the log before each DELETE (chosen) | What is garbage in one state is garbage in all later ones, so the end of the log needs no deleted pack |

The hourly backup keeps its protocol, and is now a manifest that names a position. So garbage stays exactly as long as before, and there are still 24 points to return to.
A base is no such backup. If it were, the one at a cluster's first import would keep that import's packs for an hour.

A full store must stay collectable. If it rejects the log but takes the record of a deletion, the DELETE goes ahead, and the audit reports what the end of the log has lost.
If it takes no record either, a late DELETE could pass the audit unseen. The leader then deletes the bases' manifests first, which leaves what a restore had before: the newest backup.

The log starts with the first workspace, because it claims the store, and an unused cluster could always be bootstrapped again. An idle leader logs the expiry of request ids every 10 s. Such entries wait for the next real change, so it sends no request.

## The audit

The audit read the trees of every checkpoint: two GETs each, 481 a second, or 12 hours for each day of history.

| Option | Result |
|---|---|
| Trust the flush before each DELETE, and audit nothing at the end of the log | Wrong on a copy of the store that was made while the cluster ran, after a full store, and when the last segments are gone. Nothing shows those cases |
| Audit what is newer than the newest backup | Still an hour of checkpoints, and wrong once an operator has deleted that backup to free the store |
| Compare a listing with the catalog | A listing may show deleted objects |
| Read one byte of each object, and trace only the owners of missing packs and their dependents (chosen) | Exact, and the same for every restore and recovery |

[The first audit](restored-catalog.md) had rejected that probe, because one missing pack would condemn a workspace. As a filter before the trace it condemns nothing. Bundles make it cheap.

It still grows with history: one request for each object, and a scan of the rows of packs. A missing pack of a trunk makes all of its forks suspect, even if that pack was garbage.
The audit no longer notices changed bytes in the trees of an object that exists. The scrub does.

## Measurements

The benchmarks are in `internal/server/gc/backup_benchmark_test.go`. They ran three times on an idle machine with 32 cores, with the servers in one process, simulated hosts, and a store in memory with 25 ms for each request.
The log was switched off and on within one build, and the two audits are two builds that ran alternately.

| 2,500 checkpoints a second on three servers | Without the log | With it |
|---|---|---|
| Publication, median | 2.29 to 2.35 ms | 2.12 to 2.30 ms |
| Publication, 99th percentile | 11.3 to 12.4 ms | 9.1 to 10.9 ms |
| Greatest age of the newest change in the store | Up to an hour | 2.21 to 2.26 s |
| Checkpoints freed a second, beside that load | 11,023 to 11,914 | 10,454 to 12,186 |
| Restore of 43,700 checkpoints, nearly all from the log | | 2.8 to 3.4 s |

The run without the log always came first, which is the likely reason why it looks slower. The cost is below that noise: in a profile the shipper took 0.5 of 66 s of CPU.
The wait before each DELETE was expected to slow the collector by a third. It runs beside the PUT of the deletion's record, and does not show.

| Audit | Reading every tree | Probing each object first |
|---|---|---|
| 10,000 checkpoints in about 55 objects of bundles | 9.6 to 9.7 s, 9,120 GETs | 0.17 to 0.22 s, 60 GETs |
| 43,700 checkpoints, each with a pack under its own key | Not run | 4.6 to 4.7 s, where 256 requests at a time allow 4.3 s |

A day of 250 checkpoints a second has about 86,400 objects of bundles, which at that rate take 9 s, plus the scan of 21M rows. That was computed, not run.

Bytes were counted on a local cluster of real processes, over 2,523 checkpoints of `tine bench checkpoint`. The log took 332 bytes for each, and a full copy grew by about 830.
The benchmark's simulated checkpoints take 105 and 403. By computation, a catalog that only grows gets a base whenever it is 3.5 times as large, so log and bases together are 1.8 times its growth.
One of constant size writes twice its log. Both are averages: most hours have only their log, and one has a whole base. In 25 idle seconds that cluster wrote no object.

## What stands in the way

- A restore replays on one core: 2.34 s of CPU for 32,000 checkpoints on a loaded machine, or 13,700 a second. Nearly all of that is the state machine, and reading the segments is 3%.
  The log can hold 2.5 checkpoints for each one in the base. So the worst restore takes about 3 minutes at 3M checkpoints, and 1.5 hours at 100M, where it used to take only the download. Both were computed, not run.
  A lower threshold for bases would shorten that, and exceed twice the bytes.
- The end of the log can have staged packs that never reached the store. If their hosts do not return with them, those heads are rolled back, as after a recovery.
- While a new log has no base, after a restore or a long outage, a second restore gets the previous log. It warns if that precedes a restore.
- Deleted rows stay in the store until two more bases have been written.

## Tests

`spec/backup_log.pml` has the order of writes, and four mutants. `internal/server/backup/log_test.go` damages segments, and runs leaders against PUTs in doubt that vanish.
`internal/server/gc/backup_log_test.go` has the collector and staged heads, and `TestRestoreOfTheLogKeepsEveryEarlierCheckpoint` the fault suite's load.
