# False alarms of a wrong store, and two mounts that never returned

## Problem

A fault run of five minutes on 16 machines had one store: Garage, with staging on and a collection every 200 ms. Its six hosts logged 98 times that a pack
"went to another store", and 31 of those added that its copy was lost. Each alarm made the cluster strict for a minute, and the leader uploaded the copies that were intact.
On two hosts a `mount` was still unresolved after three minutes. The fault suite read no logs, and every one of its rules allows a strict cluster.

The first guess was that power losses caused all of it, through the collector's race that [store-identity.md](../store-identity.md) records. The logs disagree: all six hosts
had alarms, most of them after a plain restart of the worker, and the mounts have an unrelated cause.

## Why packs looked missing

Confirmation assumed that the unnumbered key of every pack but an orphan must exist. Four cases break that, and each has a test that failed before the fix.
The run's catalog was not kept, so the share of each case is unknown. That the hosts' alarms follow restarts points to the first.

| Case | Why the key is absent |
|---|---|
| A process dies during a PUT, and its successor inherits the copy | The copy was written beside the PUT, so it proved no acknowledgement. Before staging such a pack was never published. Now it is, and the leader flushes it under a numbered key |
| A read of a staged pack also asks the store, and reports the miss | The pack is on the servers, or has been flushed under a numbered key since |
| The leader changes between a DELETE and the removal of the rows | The new leader has no record of the batch. By reading, a deposed leader also decided from a stale view |
| A host cannot reach the leader, and its lease expires | The collector deletes the orphan before the host reads it back. This gave the caller a wrong error, and no alarm |

The "lost" copies were files that a power loss had truncated, since copies are not synced. That costs nothing unless the pack also went to a wrong store.
A sync would put a disk flush into every small checkpoint for that double fault, so there is still none.

## The rule

A pack is missing only if a store has acknowledged the PUT of the tested key, and the pack is not garbage in a view that follows the test.

| Part | Option | Verdict |
|---|---|---|
| Which key | Accept any key of the pack, or a staged row | Hides a real wrong store: a host removes its older copies on the evidence of a key that the leader wrote, or removes the copy just before its own report lets the servers drop theirs |
| | A copy gets its final name after the acknowledgement; a failed read is tested against the catalog's key (chosen) | One rename for each small pack. The name can be durable only after the PUT, whatever a power loss keeps |
| Garbage | Remove rows before keys | A store outage would turn every batch into orphans, which the scan finds at 10,000 keys a cycle |
| | Mark the rows before the DELETE | Exact, but doubles the collector's commands for a rare question |
| | Wait until the workspace leaves the queue | A busy workspace never does, so a real loss would never be repaired |
| | Repeat the collector's trace after a miss (chosen) | No state and no cost without a miss. It traces only a queued workspace, and a real repair waits for that trace |

A trace can meet a tree that a later cycle has just collected. That needs a release, which moves the workspace's task, so a trace that fails twice under one task has found real damage.

The fault suite now fails on the leader's alarm, except in a run that restores the catalog: a backup may refer to packs that were collected after it.
With that check, `TestStagedCheckpointsSurviveLostDisksInAStoreOutage` failed on the earlier code in its first run.

## The mounts

Both workspaces had been restored, two and three times, on a host whose clock was 26 minutes ahead. A mount replays each restore with that host's time, and
waited up to 2 s for its own clock to pass it, which it never could. The clients' timeout was 3 s, and every retry started the replays again.
With the recorded time moved ahead by 26 minutes on one machine, a mount with one replay took 2.06 s, and one of a workspace with three restores failed four times of four.

The replay no longer waits for a time that it cannot reach. It keeps the future mtimes: outputs of the abandoned state may have that clock's times too, and a needless rebuild is the safe error.

That explained the delay, but not the timeout, since a replay reports progress. The client gave `mount` a fixed deadline, as it does `fork`. So any workspace whose replays
outlasted `--timeout` could never be mounted, whatever the clocks. A mount now runs for as long as it advances, like a restore. The daemon bounds the steps before the replays
by the same timeout, so an outage of the servers still gives a definite `unavailable`.

| Mount of that workspace, one run each | Result |
|---|---|
| Before | Fails after 3.1 to 3.5 s |
| No fixed deadline | Succeeds in 4.08 s |
| No needless wait either | Succeeds in 48 ms |
