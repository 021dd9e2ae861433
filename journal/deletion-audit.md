# Every place that deletes a workspace, a layer or a pin, or resolves a name again

Several bugs had one cause: publication was fenced, and deletion acted on what a host remembered. A model then read each place below for that mistake.

## Workspaces

| Place | Result |
|---|---|
| The reaper, the undo of a fork, `delete_workspace` | [The catalog decides](bugs/reaper-deletes-unmounted-workspace.md) |
| A fork with an owner that never became a mount | The host claims its lease, and [the catalog decides](bugs/crashed-fork-keeps-owned-workspace.md). A workspace with saved work is only released |
| A fork whose reply was lost | Only on [two proofs](bugs/repeated-failed-fork-keeps-workspace.md) that it never had a mount, and on the condition of its first epoch |
| A `run` whose inherited directory is unusable | It discards its own mount with `delete_workspace`. A repetition whose workspace has saved work is rejected before that |
| `delete NAME`, and a selection | A user asks. [No delayed try](bugs/late-delete-after-rejection.md) follows a rejection, and a selection [skips what is in use](bugs/bulk-delete-takes-lapsed-mount.md) |
| Expiry | The command checks the age and the pins itself, on [steady time](bugs/clock-step-expires-workspaces.md) |
| The end of a lease, or a new workspace of the name | They delete only a workspace that has no checkpoint |
| A shared workspace that has lost packs | It had no epoch, and would have deleted later checkpoints of a user. It now names the epoch, and needs the corrupt checkpoint to be the head |
| The temporary workspace of an advance | It had no epoch, so a mount that came and went during the advance lost its checkpoints. It now names the epoch |

## Layers

| Place | Result |
|---|---|
| `unmount`, a drain, and the last scan of an unmounted layer | [The catalog confirms the head](bugs/unmount-drops-lost-checkpoint.md) |
| The reaper | Active mounts only, [after a reply](bugs/reaper-discards-in-outage.md). An owner process asks for that discard in advance, of a fenced mount too |
| A mount whose replay fails | It was removed unchecked, though it had been writable. It is now scanned first, and stays if anything was written |
| The undo of a mount that was never listed, and the trial layer of `mount --force` | No caller has been given them |
| Recovery | Only a record at the stage `.gone`, or an unused layer with no record |

## Pins

| Place | Result |
|---|---|
| `Release` | It follows the layer's deletion, in the host's session. A mount id is never reused |
| A reconciliation | It drops what the disk does not claim. Unrecovered mounts and layers with no record are claimed |
| The mounts of a replaced instance | [They keep their pins and workspaces](bugs/clone-releases-trimmed-base.md) until the original or an operator ends them |
| The expiry of a host's row | Only a row with no mount |
| The 17th extra pin | A mount has one restore at a time, whose target is the newest pin |
| `cluster remove-host` | An operator asks. `--lapsed-for` used the wall clock, and now uses steady time |

## Names in a repetition

| Place | Result |
|---|---|
| Checkpoint, restore, advance, unmount, discard | The request log binds the id to the mount and the ref of the first try |
| Fork and mount | The catalog returns the first result, and the lease is taken again by workspace id |
| The exemption of a restore from `--keep-last` | It names the mount and the sequence, and has [a request id](bugs/late-rollback-drops-exemption.md) |
| Rescue and import | They look up the request id first. A rescue must create its workspace. A repeated import set its `--keep-last` and `--ttl` on whatever had the name by then, and now gives the id |
| The sources of a shared workspace | They were pinned by name, and only an advance compared the result. Now every one does |

## The fault suite

Its ordinary traffic deleted only idle workspaces, by name, which is why it saw none of this. `TestDeletions` adds jobs beside that traffic, in three rounds: faults of the network, crashes, and old disks.
The jobs have workspaces of their own and a checker of their own, because the model of the ordinary traffic has no deletion without a call. All three rounds fail on 8467e9d: in one run, 100 workspaces
were deleted by failed forks, 3 by the reaper, and one in each round by its TTL. The jobs with selections, `run --rm` and cancelled deletions did not fail in that run.
