# A mount that a restart finished after its caller's clean-up kept its pins

This bug is fixed. It lost nothing, and no release had it, except for the removal by name during a running fork.

## How it showed

After [the change to one record](../one-record-for-each-mount.md), two runs of the fault suite ended with pins that no traffic accounted for: `TestRandomFaults` with Garage (seed 2, one mount on each of two hosts), and `TestDeletions` with old disks (seed 52).
The second also reported that two mounts of one workspace had epoch 1.

## Wrong guesses

Each host of seed 2 had exactly one mount whose attachment had failed after a power loss, and that was later unmounted. Three investigations by models therefore looked for a holder of that overlay's superblock: the failed attachment, the registry, a fanotify event, and a descriptor of a resumed restore.
None exists in the code, and two end-to-end attempts reproduced nothing. The match was a coincidence. The suite reported only a count, so nobody knew which mount was left. It now prints the host's listing beside the count.

## The cause

The logs had the answer in their counts. After its power loss, one host claimed a mount that it had not logged as recovered. Its next worker then recovered a writable mount whose id, which holds a time, was from the moment of the power loss.
That was a background fork of the traffic in the stage `Requested`. A restart finishes such a request once the control service has replied, which an election delayed by 1.5 s.
The restarted client had listed the host's mounts by then, and discarded those that it found. The request was in no listing, so its mount appeared afterwards and stayed. The other host's claims also have one entry too many.

The listing of recovered requests, which had been added for seed 52 without proof, closes that window. Random faults rarely hit it: a build without the listing passed two rounds with 20 power losses.
A schedule of 24 power losses at the step `mount-after-lease`, with the leader paused again and again, separates the builds:

| Build | Pauses of the leader | Mounts left |
|---|---|---|
| Without the listing | 46 | 7, on all three hosts, each a writable background fork |
| With it | 58 | 0 |

That schedule takes over two minutes, so it is not in the suite. The logs of seed 52 no longer existed, so for that run the cause is an inference: its wrong epoch shows that its old disk had a request, too.

## The same gap by name

The listing and the error `unavailable` covered a mount's path and id. By default a caller has neither, and knows only the workspace's name. `discard NAME` returned `not_found`, and the mount then appeared, after a restart and also during a running fork.
A request's record now has the name, and `unmount` and `discard` are `unavailable` for it. Other calls still get `not_found`, since it makes some of them turn to the catalog, and none of them cleans up.
`TestRemovalOfARecoveredRequestIsUnavailableUntilItIsFinished` and `TestDiscardByNameIsUnavailableDuringAForkOrMount` fail without that.

## The shared epoch was only reported

A request that was finished after its lease had been lost knew no epoch, and the API shows the larger of that and the head's. So its status showed the epoch of the fork.
With that fix reverted, the test of this case gets epoch 0 in place of 2, while a write still gets `EROFS` and a checkpoint `fenced`. The catalog never held one epoch for two mounts: each grant starts a new one, and a publication needs both the lease's mount id and its epoch.

## Campaign after both fixes

All nodes were real processes on one shared machine, with three servers and three hosts for each cluster. Rounds had 15 to 25 s of faults. The whole of `test/fault` also passed once.

| Seeds | Faults drawn | Faults | Acknowledged checkpoints | Read back | Violations |
|---|---|---|---|---|---|
| 7101 to 7108 | Power losses, old disks, clones, crashes of workers, and pauses and kills of servers | 128 | 7,844 | 5,069 | 0 |
| 7201 to 7204 | Power losses, old disks, clones, pauses, and a restore of the catalog | 65 | 4,831 | 2,498 | 0 |
| 7401 to 7408 | The default set, with Garage | 110 | 4,987 | 3,027 | 0 |
| 7501 to 7510 | Power losses, old and full disks, clones, lost replies, and a restore of the newest backup | 155 | 19,251 | 9,598 | 0 |
| 7601 to 7620 | The traffic of `TestDeletions` with old disks, and pauses in every other round | 201 | 14,473 | 8,623 | 0 |

Three of the last 20 rounds had a repeated unmount by path that got `invalid_argument`, with the advice to give the workspace's name. The catalog knew the request id, and the old disk no longer knew the path. No rule rejects that reply, and it was left as it is.
