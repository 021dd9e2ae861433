# A staged head is usable at once

**Problem.** In 0.3.0 a checkpoint with a staged pack could be exported, but not forked, mounted or restored, even on its own host. With the store paused those calls gave `unavailable`.
So an agent whose host died in a store outage could not resume. Bundles make it worse: they keep every head staged for a second or two.
The rule protected one promise, that a mount reads without the servers. It also let the catalog assume that only a pack's own workspace can need it.

## How a mount reads

| Option | Verdict |
|---|---|
| Read from the servers on demand | It breaks the promise: the mount fails if the servers stop |
| Put the packs in the block cache, and protect them | `Free`, a failed write and the deletion of `cache/` all end that protection |
| **Copy the packs into files before the call returns** | Chosen. The leader lists them in its reply, so the cost is one round trip, and none on the host that wrote them |

A copy is synced only if its pack is still staged at the host's next poll, up to 2 s later. A sync in the call would cost more than the fetch, and protects only against a power loss during an outage of the servers.

The host asks the leader which copies it may delete. A watermark in the renewal would save that call, but one stuck pack would keep every later copy, and a lost pack would look stored.

## What the catalog records

| Option | Verdict |
|---|---|
| Each checkpoint records the highest staged index that it needs | One stuck pack makes every later checkpoint incomplete, and the index does not say which packs to copy |
| A fork records its parent, and each read follows the chain | A read costs the chain's length, and nothing tells the collector when a fork's old checkpoints are released |
| **A transitive list of (workspace, sequence) in the row, with a reverse index** | Chosen. One row decides completeness. The record of a stored pack rewrites each dependent once |

Three cases were not in the first design.

1. **A fork of a lost checkpoint has no intact checkpoint of its own.** It is rolled back to its nearest intact ancestor, so a deleted ancestor keeps its last complete checkpoint while it has dependents.
2. **The ancestor's own roll-back releases that checkpoint.** So forks are rolled back first.
3. **A roll-back must meet no writer.** A checkpoint that was incomplete at a recovery therefore still waits for the store.

The count of forks in the catalog, which kept an often forked workspace from staging, is no longer needed.

## Cost

Forty jobs each saved 20 KB, and were forked at once, on one machine with MinIO at a load of about 100. The times include the command's start, so they show only the difference.

| Median fork | Of a stored head | Of the staged head |
|---|---|---|
| On its writer | 63.3 ms | 62.3 ms |
| On another host | 63.4 ms | 69.3 ms |

## Recent packs

A staged head also needs the workspace's earlier packs, and those were only in the failed store and on the dead host.

| Option | Verdict |
|---|---|
| Write each pack behind to a peer | It needs the peer's cache to keep it, which only residency promises, and that counts against the trunks' space |
| Copy a workspace's recent packs at each mount | At 250 mounts a second that would be hundreds of MB/s from the servers, while the store is healthy. It is done only while some pack is overdue |
| **The servers free a stored pack's space, and overwrite it last** | Chosen. A bundled pack is there already, and any other costs one copy to one follower |

These copies never count for `verify` or the check of an unmount, which would otherwise miss a pack that the store has lost. They are not read again at a server's start, which would take seconds.
The first version lost the copy of a large pack: the server saw that the pack was stored, and dropped its first part before the second had arrived.

## The model

`spec/inherit.pml` has 345,059 states with three workspaces, and 96,700 with two and a mount. Three workspaces with the mount did not finish in minutes. Each of its eleven mutants fails.
A twelfth, which let a stored pack change the list of a workspace that awaits its roll-back, did not: that rule matters only when an older workspace is restored to a newer one, which the model lacks.

## Open

- An import into a staged head, and an advance of one, still wait for the store. Both check their sources against the store itself.
