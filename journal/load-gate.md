# Reading what jobs wait for first

## Problem

With every cache wiped, 600 daemons on four MinIO nodes had a ready p99 of 12 s, although the recorded jobs need about 2% of the snapshot. Nearly all jobs of the first 8 s
ended together. From the eighth fork on, 128 loaders each read two whole packs at once, which is nearly the whole snapshot. A store shares its bandwidth equally among
requests, so the few packs that jobs needed finished with the last ones. The order inside each loader's queue could not matter.

Nothing loaded before the eighth fork either, because the list of resident packs was lost with the hosts.

## Method

`TestWipedStorm` with 64 simulated hosts, 2.2 GB in 267 packs, and the first 330 jobs of the storm, in 2 s. It has no CPU time. Each figure is one run.
*MinIO* is a store of 205 MB/s on which a request costs as much as 0.45 MB: four links of 90 MB/s, on which a byte costs 1.75 and any range 0.8 MB. It streams the snapshot in 10.8 s.
With `-storm.projects 3`, each job reads 40 packages of one of three projects of 16 MB, and its host prefetches half of the project.
`-storm.head-start` gives the owners the list that long before the first job.

## Design

- A load for which nobody waits needs a permit from one owner, the gate. Its window follows the time of the reads, and is 1 while jobs miss.
- A job's first two misses of a pack read only their ranges. The third admits the pack's load without a permit.
- The list of resident packs is kept in hints, so owners start with it. Packs of trees are marked at the import, and load first.

## What each part gains by itself

| Store, jobs | Head start | Before: p50 / p99 | With the gate |
|---|---|---|---|
| MinIO, projects | None | 1,513 / 3,181 ms | 277 / 1,373 ms; again 539 / 1,495 |
| MinIO, projects | 3 s | 5,364 / 7,897 ms | 217 / 988 ms |
| MinIO, generated | None | 11.3 / 12.6 s | 11.4 / 12.7 s, which is 1.18 times the streaming time |
| MinIO, generated | 3 s | Not run | 9.0 / 10.2 s |
| Ample, generated | None | 458 / 1,327 ms, 1,572 GETs | 530 / 1,354 ms, 2,213 GETs |

The store served 1.007 to 1.04 times the snapshot in the generated runs, as before. The first row's old figure is low because those jobs asked for their packs before the
coordinator had listed the rest. The second row shows that **the saved list alone would have made things worse**: it fills the store's queue before the first job.

On 600 real daemons, one run each: the wiped storm went from 1.6 / 20 s to 0.24 / 14 s, with lighter recordings and many other changes in the second. The store served 2.4 GB.
The fresh storm of that run took 0.18 / 9.8 s with no store read, and the machines were 3 to 6% idle, so most of that tail is CPU time and not the store.

## What failed

- **Loading at the start read packs twice.** Four real hosts that started one after the other read 1.37 times a snapshot of 32 MB. A claim waited 60 ms for first connections, and skipped a host
  that had been down at the last dial. A load that nobody awaits now waits for every live owner, and also asks the hosts that have claimed the pack from it. Twelve runs then stayed under 1.1.
- **Backup loads** start when a search has waited 1 s, which a wait for a permit always exceeds. They now serve only jobs and imports.

## What stands in the way of 1 s

A trace of each GET in the first row shows the store busy from 0.2 to 1.0 s with 11 whole packs, of which the jobs need 51 MB, and with about 140 ranges that cost as much as 63 MB.
The first 0.2 s are the root and the large directories, in series. The needed bytes alone take 0.25 s, so the roofline is about 0.5 s.

Reading aligned pieces of 1 MiB was not built then; it was tried and removed [later](crowded-storms.md). By the same costs it would move 80 MB in place of 153, and so save about 0.35 s. But a generated storm needs every piece, and would then take
1.45 times the streaming time, or more, since MinIO also moves the next block for a range that ends on a boundary. No signal was found that tells the two apart in the first second.
