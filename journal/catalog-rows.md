# Catalog rows for 100,000 mounts

## Problem

One goroutine on each replica applies every command. At 2,500 publications a second, with 20M checkpoints, no frequent command may scan. After an outage
1,000 hosts lapse or reconcile at once.

## Decisions

| Operation | Obvious design | Chosen |
|---|---|---|
| Lapse | Clear each of the host's leases | A lease stores the index of its grant, and the host that of its last lapse. One write: 21 µs for 100 mounts |
| Restore | Raise every epoch | One more index in the same comparison, which is also the floor of later epochs |
| Keep-last, delete | Remove the rows | Move one number or set one flag, and queue the workspace for the collector |
| TTL | Move an index row at each checkpoint | Leave it. An early check reschedules itself |
| Pin of the last checkpoint | An index row per pinned sequence | One index row per mount and workspace, so a publication leaves no tombstone |

A lapse in flight races with a renewal: the catalog still shows the host live, and an acknowledgement would grant another grace window. The leader marks the session
under the lock that records renewals, and never clears the mark. A new session makes it irrelevant, so an unknown outcome of the proposal needs no handling.

## Measurements

`BenchmarkApply` uses a real disk, 1,000 hosts and 100,000 mounts. The machine was shared, at load 60 to 150 on 32 cores.

| Checkpoints | 0.7M | 1.3M | 1.9M | 2.5M | 3.1M |
|---|---|---|---|---|---|
| µs per publication | 118 | 117 | 163 | 171 | 163 |
| MB on disk | 380 | 657 | 1,002 | 1,291 | 1,585 |

Other runs gave 90 to 226 µs below 0.4M checkpoints, and one gave 203 µs at 0.7M and 300 µs at 1.3M; the cause of that spread is unknown.
The table is a ceiling of 6,000 to 8,500 a second and the worst run 3,300, far below the prototype figure of 42,500 for a 224-byte transaction. In a profile, the six point reads took about half of
the time and memtable insertion a quarter, mostly in skiplist searches. A cache of workspace, mount and host rows would remove up to half. It is not built: the
applier keeps up with the design rate in every run, and a cache would have to follow snapshot installation. It is the next step if the margin proves too thin. 20M checkpoints were not measured.
Both came later: see [overload-control.md](overload-control.md).

Reconciling 100,000 mounts took 5.2 and 7.0 s of the applier, against 10 s for the whole return from an outage. Much of that was reading rows for the replies, on every
replica. The handler now reads them from a view, 16 hosts at a time: 1.5 s remain in the applier, and 3.2 s of reads run in parallel (one run, at a lower load).

## A hole found by reading

A restored catalog reuses sequences. A rescue could name its lost checkpoint 10 as a source, and be accepted for the new checkpoint 10, whose hold protects other
packs. Sources now carry their epoch, which a restore never reuses.
