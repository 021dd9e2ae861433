# A background scrub bounds how long a loss in the store stays unnoticed

Nothing read a stored pack until a job needed it. A [checkpoint](bugs/checkpoint-shares-lost-pack.md) or a [git import](bugs/import-inherits-lost-pack.md) therefore inherited what the store had lost, while its layer or repository still had the bytes.
No check before an acknowledgement can close that, because the store can lose the pack a moment later. The check that was tried cost 25 reads for each checkpoint.

## What to compare with

| Option | Cost of a pass | Verdict |
|---|---|---|
| Trace every checkpoint and verify digests, as `verify --all` does | Follows references. It needs a set of visited objects, which holds 7M; a year has 7.7 billion checkpoints. It has no cursor | Rejected |
| List the bucket, or read one byte of each pack | One request for each pack | Misses changed bytes, which is the import's case |
| Compare ETags | A listing | They are metadata, and say nothing of the disks |
| A checksum in the pack's row | The stored bytes, with the pack table as the cursor | Chosen. The writer adds a CRC-32C to its publication |

Older packs have no checksum. The first pass takes it from two reads that agree, so it misses what had changed before. Verifying those by digest would have needed the first option as well.

The default of 16 MiB a second, with 64 KiB for a request, is 256 requests a second: the rate at which the design's user writes packs, and a quarter of the GETs that confirm them.
A year of retained small packs then takes 347 days a pass. That cannot be improved at a bounded rate while each checkpoint is an object. [Bundles](bundle-collection.md) have since made it follow the bytes.

## From packs to checkpoints

| Option | Verdict |
|---|---|
| Start the audit of a restored catalog again | It makes every checkpoint unverified, and its index also numbers sequences. One lost pack would cost the whole history |
| Mark every checkpoint of the owner and its dependents | No reads, but wrong for a dead part of a pack, and for a fork that has replaced the file |
| Search the owner and its dependents, and verify only objects in damaged packs | Chosen |

The audit's tracer remembers a subtree only after a whole trace has succeeded, so each fork of a corrupt trunk would walk it again. The scrub's remembers both results.
`BenchmarkScrubSearch` marks and unmarks a trunk of 20,000 files and its forks, with a store in memory, no rate limit, and a loaded shared machine. One run each:

| Forks | Tree reads | Time to mark and unmark all |
|---|---|---|
| 100 | 224 | 0.5 s |
| 1,000 | 2,024 | 3.5 s |

A fork costs two reads here, of its own small pack. At the default rate 40,000 such forks would take about five minutes.

## What a mark forbids

The first design gave a mark the audit's meaning: no fork, no lease, no use as a source. One lost pack of a trunk would then have stopped the checkpoints of every running job, none of which has the file, and no agent could have resumed elsewhere.
That turns one unreadable file into lost work. So a mark stops forks and restores, and rejects a publication only if its writer can repair the head: an import, or a mount whose base is unmarked. Any other publication inherits the mark, with a warning.

## False alarms

| Cause | Defence |
|---|---|
| The collector deletes a pack before its row | The mark applies only to a checkpoint that is held when it commits. Waiting for the collector's cycle is not enough, since a cycle can fail in between |
| An outage | A failed read is followed by a read of the marker, and the pass stops without it |
| A leader on a stale copy of the store, which has the marker | A missing pack that another server finds is only unreadable. This has no test |
| Garage keeps an object whose block is gone, and cuts its GET short | That looks like a partial outage, so the pack is a suspect with an alert, and marks nothing |
| [One corrupting endpoint](bugs/corrupting-endpoint.md) | Each endpoint is asked |

## What remains

- A search has no cursor, so a change of leader starts it again, and it holds the ids of the dependents in memory. Each pass repeats it while the damage lasts.
- A mount whose base is marked does not repair its own lost packs by a checkpoint. Its unmount still finds them.
- Backups are verified when they are written and restored, and are not scrubbed.

**Tests.** `internal/gc/scrub_test.go` and `test/e2e/scrub_test.go`. The fault suite runs a pass every 2 s, and fails on any mark.
