# One idempotency mechanism

## Problem

A request id was checked in four places: the catalog's table, a ring of 65,536 hashes on the host, four synthetic keys in that ring for removals, and the mount's record.
Each test below is in `test/e2e/request_id_test.go`, and fails on fc2a9c3.

| Input | Got | Cause |
|---|---|---|
| A `discard` repeated after 66,000 other calls | It deleted a later mount's work | The ring was bounded by count. A host with 500 mounts wraps it in 35 minutes |
| `restore` with the id of a checkpoint or another restore | "Restored", and nothing done | Both are a "publish" of one workspace to the catalog |
| A checkpoint with no change, a write, and the same id | Another result | Nothing had stored the first |
| A repeated `fork` after its name was reused | It took the other workspace's lease, and then gave it back | The lease was asked for by name |
| `run` with an id of 75 bytes | The job could not be saved | Its cleanup appended to the id |

Reading the last one showed another: the derived id kept the UUID's time, so a job that ran for more than a day could not be saved either. The cleanup now takes new ids.
The fault suite missed all of them because its clients never reuse an id wrongly, and a round has a few thousand calls.

## Options

The target is a day at 2,500 checkpoints a second: 360,000 calls on each of 600 hosts, and 2.7 million on a host with 500 of 40,000 mounts.

| Option | Why not |
|---|---|
| Everything in the catalog | A discard must work in an outage, and every idle checkpoint would be a commit |
| A larger ring | Still bounded by count, with no room for a response |
| Pebble on the host | It treats a failed log write as fatal, and a discard must work on a full disk |
| One log, scanned at the start | 756 MiB to read at each replacement of a worker on the busy host |
| **Preallocated segments, each with a sorted index of 8 bytes a request** | Chosen. Only this one was built |

The interceptor applies it to every method with a request id, so a new method cannot forget it. The catalog stays the judge of what it committed, and stores
a fingerprint too, so a second host rejects the same misuse.

- **One flush, as before.** The intent is flushed, beside the upload for a checkpoint. The response needs none if the catalog or the missing mount can answer.
  A checkpoint with no change has neither, and now costs one flush.
- **The clock is the log's own running time.** With the wall clock, a step forward would expire a discard and bring the first fault back.
- **Jobs have a second log with a size limit.** With one log, a job in a loop could fill the disk or displace an operator's entries.
- **A fork's response is not stored.** Its path would be a bare directory once the mount is gone, and `run` would write there.
- **Wrong guess:** binding every argument. A test of 0.1.0 repeats a checkpoint without its message, and `run` advises the same. A missing message now matches.
- **Unbound fields have full names.** A list of short names also matched `discard_excluded` when a restore got that option, so a reused id reported a deletion that never ran. A tester (a model) found it.
  The same review showed that an upload had no binding, and that a move did not bind its host. A test now sets each field of each request, and another has fingerprints of 0.3.0. An upload's content stays unbound, like an imported directory's.
- **The old ring cannot be converted,** since it has only hashes. It is read beside the log for a day. Its fixture was written by fc2a9c3.

## Figures

`BenchmarkCheckpoint` in `internal/requestlog`: lookup, flushed intent and response. Three alternating runs at a load of about 55 on 32 cores; the flush dominates, and varies fivefold.

| Earlier requests | µs a call | Open, ms | Disk, MiB |
|---|---|---|---|
| The ring of 0.1.0 | 209, 231, 1,033 | | 1 |
| 0 | 212, 330, 729 | 15, 16, 20 | 2 |
| 360,000 | 293, 282, 465 | 47, 58, 129 | 103 |
| 2,700,000 | 347, 1,081, 719 | 106, 79, 145 | 756 |

## Limits

On a disk that stays full, the log runs out after its spare segment: 2,000 checkpoints, or a sixteenth of a day's. The ring never did. Overwriting old entries instead
would bring back the lost discard, so calls fail with `no_space`, and the last quarter of a segment is left to removals.
