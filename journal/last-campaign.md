# An independent campaign on 67a595b lost no checkpoint in 1,144 faults

A model tester ran another model's harness for 24 minutes on one shared machine, with four real hosts, and checked the raw calls with a checker of its own too. The harness is not part of this repository.
Its faults include kills, pauses, power losses, full and replaced disks, and a proxy that drops PUTs and flips bytes of the store's replies.

| Store | Faults | Acknowledged checkpoints | Read back on empty hosts |
|---|---|---|---|
| Garage | 566 | 39,072 | 35,766 |
| MinIO | 578 | 41,110 | 37,617 |

The run exited with 1. The checkers reported seven cases, and the verdicts are model-labelled.

| Count | Report | Verdict |
|---|---|---|
| 3 | A failed fork left its workspace | [An open bug](bugs/failed-repetition-keeps-workspace.md) |
| 3 | While bytes were flipped, one unmount gave `unsaved_changes` and so left its mount, and another saved twice | [Documented](../docs/design/stores.md#reused-data). The message that the store has lost data was wrong, as the packs were intact |
| 1 | The repetition of an unacknowledged fork with a TTL of 4 s gave `not_found` after 9.8 s | Its expiry and an undo on a full disk both fit. Not proved |

**Gaps.** The harness dropped its record of 28 checkpoints that were acknowledged just before a host's disk was replaced. Only `verify --all` covered them, which would not notice a missing one.
The grace window had ten comparisons. Clones, changes of membership, `cluster recover`, git, most of the file system's semantics and all bounds on time were not checked.
