# The protocol for bundles, modelled before its code

**Problem.** A checkpoint costs the store one PUT and four GETs. On 600 daemons, 1,000 checkpoints a second fell to 259, and one Garage machine stored at most 82 packs a second. A small object costs MinIO about 50 times
the CPU of the same bytes inside one of 4 MiB. So many packs must share an object. Reads must still need no server, since mounts read during a control outage.

It is implemented; [bundles.md](bundles.md) has what the code does differently, and its figures.

## The designs

These figures are from a model's study of 0.3.0. Only the first design had a prototype, of its write path alone.

| Design | PUTs a second, at 2,500 checkpoints | Verdict |
|---|---|---|
| **Followers bundle staged packs, and a pack's id names its bundle** | 8, estimated. The prototype stored 37,500 checkpoints in 62 PUTs | Chosen. Trees, digests and caches do not change |
| The catalog holds the index | 8, estimated | A mount would need the index of all its ancestors before an outage |
| A host bundles before it acknowledges | 2,260, estimated | One host saves too rarely to fill a bundle |
| A host bundles for a minute after staging | 10, estimated | A dead host still needs the first design |
| Packs in the Raft log | It needs bundles too | The leader would send 250 MB/s |

## What `spec/bundle.pml` checks

A bundle's objects have numbers. A writer commits a number, PUTs once, and records the object. A late pack, a retry and a compaction each take the next number. That design came with seven invariants for that, and an eighth,
that an id without the bundle flag is read as before, which needs no model. Each of the seven has a mutant that fails; `spec/README.md` lists all 16.

| Bounds | States |
|---|---|
| Two packs, three numbers, one writer, a reader | 871,264 |
| One pack, two writers | 276,182 |
| A restore, with one pack; with two and no PUT in doubt; with both | 398,414; 1,671,922; 6,926,118 |

A first version with two writers, two packs and any number of PUTs in doubt held in 15.6 million states, and did not finish with a restore. Dropping the servers' copies at once, and bounding the doubts, made it fit CI.

## Rules that the proposal lacked

1. **A reader tries a pack's own key last.** The proposal had it second, after number 1, and also moved packs to their own keys when a bundle runs out of numbers. A reader then misses the own key, the pack moves there from
   number 2, and number 2 is deleted before the reader arrives (`READ_OWN_KEY_SECOND`). The code may try the own key early as a hint, but only the last pass proves `not_found`.
2. **A record never lowers a pack's number.** With two numbers open, the lower one can be recorded later. Its record must skip the packs that a higher number holds, or the higher object is deleted behind a reader (`RECORD_LOWER_NUMBER`).
3. **Closing a number rejects its record.** Otherwise a slow writer records an object that the collector is deleting as an orphan (`RECORD_CLOSED_NUMBER`).
4. **Even the newest backup needs the deletion records.** Without bundles, its packs are never deleted. With compaction, the objects that it names are (`SKIP_DELETION_RECORD`). So an audit is needed after every restore,
   and must cover each bundle that was compacted since the backup.

## Not modelled

The writer's read of its members, the confirmation by a majority, the index inside an object, and the choice of slots and lanes. A host that is cut off during a restore does not learn the new generation's numbers;
its mounts are fenced, but their uncached reads could fail once the old objects are collected. The reader must therefore be able to find numbers by listing the bundle's prefix.
