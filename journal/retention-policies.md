# Retention policies

## The problem

At 21 million checkpoints a day the catalog grows by about 11 GB a day. `--keep-last` and `--ttl` bound it only where the creator of each workspace sets them, and nothing could
thin a history: a workspace retained one range of sequences. Nothing warned before a server's disk was full. The options below were compared by reasoning; only the chosen one was built.

## How a gap is stored

| Option | Why not |
|---|---|
| A list of gaps in the workspace's row, as after a restore | Every checkpoint decodes and writes that row, which would grow by an entry for each hour of history |
| A row for each kept checkpoint below a watermark | Raising the watermark past 100,000 manual checkpoints writes 100,000 rows in one command |
| **A row for each released checkpoint, until the collector deletes both** | Chosen. A workspace that no policy has touched reads nothing more. Another pays two reads for a sequence below its last released one |

## Other choices

- **A policy deletes no workspace**, because that takes a head. The number of workspaces is still bounded only by `--ttl` or `delete --older-than`.
- **Policies add up.** If the most generous one won, removing a policy could release checkpoints.
- **An age starts with the next checkpoint.** Otherwise the head of a month-old workspace would go within an hour of being replaced.
- **Checkpoints have only wall times.** A policy therefore records both clocks when it is set, and uses the earlier of the wall time and that time plus the steady time since. Outages delay it, which is the safe direction.
- **The dry run is the read that the leader's pass makes**, so the two cannot disagree on the rules.
- A restore recorded what it overwrote only under `--keep-last` or with ordered mtimes, so a policy could have thinned that. `RetainHead` now always exempts the head.

## An autosave that a caller was told is saved

The first version thinned it. `tine checkpoint` with no change returns the head after a read, so the catalog could not tell that a caller held the ref of an autosave.
With a short interval that is the usual result of an agent's explicit checkpoint. The manual advised a label, which left the default wrong.

| Option | Why not |
|---|---|
| Append a checkpoint, as a label does | 0.3.0 promises the head, and the extra checkpoint would count for `--keep-last` |
| The host sends `RetainHead` | A workspace has 16 exemptions, which restores need |
| The host reports it with the next publication | A restart of the daemon between the two loses the report |
| **`ConfirmLease` with a request id marks the autosave's row before it replies** | Chosen. Autosaves send no request id. It costs one command for each such autosave, and covers hosts of 0.3.0 |

A save that is repeated after an unknown outcome first asks for its result in the same way, and so can keep one autosave that it does not return.

## The origin of a narrowed fork

A model tester restored one path in a fork of `main@2`, and after a collection a policy released `main@2`. The fork's files were intact, but its `forked_from` no longer resolved.
A policy finds forks by their references, and a narrowing replaced all of those by frontiers, although only the restore's temporary workspace had been released.

A narrowing now keeps the reference to a live fork's retained origin. That holds no garbage, and it is one row, so the limit of 16 references still ends the narrowing. Keeping every reference to a retained checkpoint
would narrow a workspace with 17 of them in each collection. The test is `catalog.TestPolicyKeepsTheOriginOfANarrowedFork`.

That left two cases, which the manual first only excluded from its promise.

| Released | Fix |
|---|---|
| The origin of a fork that 0.3.0 had narrowed | The pass that indexes an upgraded catalog adds the reference again, and no policy applies before its end |
| The source of a restore | A narrowing also keeps the references to the last 16 retained sources, and starts above 32 references, so it still ends. A restore within a workspace has no reference, so the workspace's row lists the last 16 |

0.3.0 kept no record of a finished restore's source, apart from a reference that it had not narrowed.

## What remains

- Each hourly pass reads every checkpoint of the matching workspaces, on at most half a core of the leader, and a new leader starts again. A queue ordered by due time would make it cost only what it releases.
- Servers of 0.3.0 did not record that they had returned an autosave, so a policy can thin one from before the upgrade.
