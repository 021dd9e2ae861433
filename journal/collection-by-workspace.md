# Collecting by workspace, with references and frontiers

## Problem

Users save 21M checkpoints a day. Marking from every root would take days, so the cost has to follow the garbage. But forks and restores
point into other workspaces' packs, so a workspace cannot be judged alone. The store must also stay within 1.5 times the live data.

## Options

| Design | Why not, or why |
|---|---|
| Mark and sweep of everything | The cost follows the store. Not built |
| Reference counts per pack | Each publication would have to list every pack that its root reaches. Not built |
| Trace a workspace together with its dependants | One trimmed trunk checkpoint costs 40,000 fork traces. Not built |
| References to whole source checkpoints | A trace stays inside one workspace. But a deleted parent's snapshot stays for as long as any descendant: **23.7 times** the live data after 200 generations |
| Merge a deleted parent into its only child | Solves the chain, but not two live workspaces that keep restoring from each other. Not built |
| **References, narrowed to frontiers** (chosen) | Exact where it matters, and free for the common fork of a retained trunk |

The first idea for ending a reference was by sequence: it is needed while the dependant holds any checkpoint made since. That never ends a
fork's reference to its parent. Narrowing made the rule unnecessary, and it was dropped before it was written.

Narrowing waits until a released source has at most 8 dependants. On paper that left a leak: ten deleted workspaces that all reference each
other never drop below the threshold. A deleted workspace is therefore always narrowed. Frontiers follow objects, which form no cycle, so they
shrink to nothing. `TestWorkspacesThatReferToEachOther` has 12.

In a chain, an ancestor is postponed until its dependants are narrowed. 60 deleted generations then take at most 61 traces in one cycle.

## What each part gains

Worst ratio of store size to a fresh import, sampled after each collection. Files have 2 KB of random bytes, each checkpoint replaces 5, and a
cycle runs every 5 checkpoints (keep-last) or 10 (chain). The counts are bytes, so machine load does not affect them.

| | Keep-last, 4,000 files | Chain, 4,000 files | Keep-last, 400 files | Chain, 400 files |
|---|---|---|---|---|
| References only | 2.49 | 2.78 | 2.94 | 23.69 |
| With narrowing | 2.49 | 2.50 | 2.94 | 2.91 |
| With rewrite hints, summed estimates | 1.38 | 1.93 | 1.72 | 2.84 |
| With frontiers that list their blobs | **1.37** | **1.35** | 1.70 | 2.32 |
| The same, sparse below 85% instead of 75% | 1.23 | 1.24 | not run | not run |

The first three rows are close to commit 2a9be2c, and the fourth is 64efdba. 75% stays: it meets the bound, and each point costs rewriting in users' checkpoints.

Two wrong guesses on the way:

- **A hint stayed with its workspace.** In a chain that workspace is deleted before it writes again, so hints gained nothing (2.91 with and
  without, on 400 files). The first fork of a narrowed workspace now takes the hint.
- **A frontier stored one byte count per pack.** Frontiers overlap, and each extrapolated a frame's unseen end. The sum said 14 MB live in
  8 MB of packs, so no pack looked sparse. Frontiers now list their blobs, and the owner merges them.

The 400-file tree misses the bound, and it was the first version of the test. There the builder's defragmentation stores a large share of the whole
tree again between two cycles, and a hint takes a further cycle to act. The test now uses 4,000 files; the documentation states both results.

## Dry run

One pass over a view understates the garbage, as freeing a fork frees its parent. The dry run instead applies the real commands to a copy-on-write
overlay. A test requires its totals to equal those of the collection that follows.

## Orphans

Listing a workspace's prefix after a failed attempt would miss a delayed PUT, so a full listing was needed anyway. Each cycle lists the next 10,000 keys from a cursor
in the catalog. Its cost is constant, and a small store is covered every time.

Aborting every incomplete upload of a closed attempt also hit uploads in progress, whose host then reported a store error instead of `fenced`.
A race test found it. The schedule now leaves uploads younger than a minute.

## Speed

From a shared machine at load 20 to 150 on 32 cores, so only large differences mean anything. The store added 25 ms a request.

| Measure | Setting | Checkpoints a second, three runs |
|---|---|---|
| Deleted workspaces | Rate 20,000 | 6,014, 5,975, 4,522 |
| | No effective limit | 5,541, 5,516, 6,340 |
| | Rate 12,000 (chosen) | 3,862, 3,861, 3,476 |
| Trimmed checkpoints | 16 plans at once | 1,815, 1,794, 1,727 |
| | 64 at once, load near 80 | 2,124, 2,700, 1,963 |
| | 64 at once, falling load, rate 12,000 | 3,200, 3,216, 3,221 |

Collection shares the applier with checkpoints. At rate 20,000 and load 80, one run at 2,500 publications a second had a p99 of 4.3 s while collecting and 0.54 s without.
The rate was lowered, but the load fell too, so its gain alone is unknown. At 12,000 the median rose by 5 to 15%. The p99, idle then collecting, was 49 and 13, 33 and 56,
and 17 and 17 ms. That noise hides the target of 10%, which needs a quiet machine.

A small cycle took 184 ms among 10,000 retained checkpoints and 258 ms among 1M. The larger store also needs a commit of the listing cursor; the rest was not isolated.

The first run of the small cycle among 1M checkpoints took 2.6 s. That was the test store sorting all its keys for each listing.

## Checkpoint latency during collection

The target is a rise in p99 of under 10%. **It is missed.** With 200 real mounts, 250 checkpoints a second, `--keep-last 3` and cycles without pause in every
second sixth of 60 s, p99 rose by 59, 31 and 72%, and the median by 26, 21 and 14%. That VM ran nothing else. The default schedule was not measured.

| Variant, three runs | Machine | Result |
|---|---|---|
| The store in memory | Its CPUs waited 101 to 1,921 s for their host | In the calmest run the median rose by 4.1 ms, of which a bare commit explains 0.4 and a bare PUT 0.1 |
| `--collection-rate 2000` | The same, 134 to 981 s | The median rose by 62, 7 and 8%. The p99 was noise |
| Rewrite hints on | Shared, load 20 to 79, 18 s, alternately | p99 while collecting over p99 otherwise: 1.80, 1.23, 1.29 |
| Rewrite hints off | The same | 0.91, 0.39, 0.77 |

I expected the applier or the shared disk. Both explain little: most of the rise is on the host, and it went away without hints. A hint makes the next checkpoint
read and store live objects again before it publishes. The last two rows are noisy, so that is the likely cause and no proof. The floor is the 0.4 ms that
the collector's commands add to a commit.

Hints keep the store within 1.5 times the live data, so they stay. [A later profile](checkpoints-during-collection.md) found that they explain only part of the rise, and that the shared disk and the leader matter too.
