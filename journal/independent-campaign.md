# An independent campaign on 0.4.0 lost no checkpoint outside the documented window, in 3,974 faults

A model tester, which wrote none of Tine, recorded what clients sent and received under faults, and checked the record offline. The verdicts below are that model's.
It found three bugs in repeated requests. They are fixed, apart from one case of the second, which was seen once. Two further single reports are not explained. No checkpoint had wrong contents, and no workspace had two histories. The harness is not part of this repository.

## Method

Each cluster ran the unchanged binary on one shared 32-core machine, at load averages of about 180 to 420 where sampled: three hosts, two gateways, three or five servers, and three Garage nodes or one MinIO node with four drives.
The grace window was 4 s, collections were 500 ms apart, backups 20 s and later 6 s, and BPF was off. Fourteen jobs forked recent checkpoints, took over workspaces, wrote, saved, restored, moved, unmounted and rescued trees of up to 18 files.
Half of them used a gateway. 15% of their calls first got a short deadline or a disconnection. One thread for each role injected faults for up to about four minutes, so faults overlapped.

At the end every host's disk was destroyed, and the servers flushed and restarted. Empty hosts then read each retained checkpoint from the store.

## Counts

| Commit | Clusters | Faults on Garage | Faults on MinIO | Acknowledged checkpoints | Read back | Reports |
|---|---|---|---|---|---|---|
| 9dbb2b93 | 8 | 378 | 234 | 27,522 | 17,457 | 111 |
| d18ce5ed | 12 | 590 | 569 | 67,405 | 41,615 | 18 |
| b737b08b | 6 | 354 | 363 | 37,848 | 23,627 | 19 |
| a4948100 | 6 | 324 | 335 | 35,168 | 23,404 | 3 |
| 8654a0b8 | 6 | 254 | 240 | 23,463 | 15,019 | 1 |
| ad486721 | 3 | 229 | 104 | 15,189 | 9,804 | 2 |

| Checkpoints, without the first one of each fork | Garage | MinIO |
|---|---|---|
| Acknowledged | 112,033 | 94,562 |
| Of those, through a gateway | 54,483 | 46,191 |
| Of those, still staged at the reply | 103,761 | 88,611 |
| Read back | 70,456 | 60,470 |
| Of those, compared with the job's model of its files | 70,452 | 60,468 |
| Lost in the window of a restore or recovery of the catalog | 623 | 486 |

The others were deleted or trimmed by the load. 2 checkpoints of those windows stayed in the log, marked as corrupt. A restore of the log's end or a recovery lost no checkpoint that was acknowledged more than 0.7 s before its fault began, where the manual allows 10 s.

| Fault | Garage | MinIO |
|---|---|---|
| A host's worker is killed, stopped or upgraded | 179 | 176 |
| A host is killed or rebooted | 169 | 128 |
| A host is paused | 48 | 41 |
| A host is partitioned from the servers, the store or its peers, or loses replies | 232 | 203 |
| A host returns on an old disk | 53 | 32 |
| A host returns on an empty disk | 37 | 36 |
| One server is killed | 97 | 87 |
| A majority or all of the servers are killed | 89 | 78 |
| One server or all lose power | 34 | 44 |
| A server is paused | 58 | 35 |
| A server is partitioned from its peers or the store, or loses requests or replies | 180 | 167 |
| A server returns on an old disk | 27 | 24 |
| A server returns on an empty disk | 47 | 29 |
| One store node or all are killed | 128 | 131 |
| One store node or all are paused, or lose replies | 208 | 162 |
| A Garage node returns on an old or empty disk, or MinIO without a drive | 8 | 6 |
| A gateway is killed or paused | 267 | 213 |
| A gateway is partitioned, or loses replies | 258 | 244 |
| All servers' disks are lost: `cluster restore` of the log's end, also in a store outage | 4 | 6 |
| The same, with the newest named backup | 4 | 0 |
| All but one are lost: `cluster recover`, also in a store outage | 2 | 3 |
| All | 2,129 | 1,845 |

One further round followed the last fix, on fba204b2, and is not in these counts. It had 159 faults on Garage and 175 on MinIO, 18,531 acknowledged checkpoints, 11,314 read back, and no report.
293 were lost in the window of one restore of the catalog in a store outage.

## Promises that were checked

| Promise | Comparisons | Result |
|---|---|---|
| An acknowledged checkpoint survives every host, staged or bundled, under collection and retention; `verify --all` is clean | 287,746 | Held; one open report of the scrub |
| A checkpoint, restore, rescue or move is exact; forks are isolated; a digest has one content | 214,397 | Held |
| A ref has one digest, also after a restore of the catalog; epochs grow; a log has no gap | 924,846 | Held |
| A fenced mount, or one on an old disk, publishes nothing; no two mounts share an epoch | 76,134 | Held |
| No call sees a stale head | 38,674 | Held |
| A held ref can be read and forked, staged heads too (13,033 mounts) | 151,530 | Bug 3 |
| A rejected call has no effect; a request id takes effect once, on any gateway | 267,803 | Bug 1 |
| A rejected fork leaves no workspace | 2,557 | Bugs 1 and 2, and two open reports |
| Unsaved changes survive crashes and fencing (2,197 rescues) | 38,699 | Held |
| Nothing is acknowledged in a control outage | 915 | Held |
| Writes stop within the grace window, through open descriptors too | 104 | Held |
| Reads in a mount give the right bytes, in outages too | 181,507 | Held |
| Events come once and in commit order, equally on sockets, gateways and `tine watch`; an old cursor fails after a restore | 646,229 | Held |
| A token reaches no foreign workspace, keeps its limits, and stays revoked after a restore | 48,996 | Held |
| A policy releases nothing early | 12,399 | Held |
| No pack stays in the catalog once all is deleted | 41 | Held |

An earlier tester's harness ran beside it, and is counted apart: 12 clusters and 792 faults. It checked that 4,937 checkpoints of busy writers, some with mappings, are one point in time,
and 839 advances, besides autosave, `import --git`, `diff`, `run` and TTLs.

**Not checked.** The design's scale, and every bound on time but the grace window and the backups' ten seconds. BPF, clock steps, full or stalled disks, and a host's power loss, for which the harness could not release its disk image.
Changes of membership, clones, wrong or corrupting stores, and losses that the scrub must find. `drain`, rotation of the CA, expiry and rate limits of tokens, the audit log, the SDKs and MCP, isolation of jobs, and most of the file system's semantics.
That thinning releases anything, that bundles are compacted, and that the bucket is empty when the catalog has no pack. The checker compares pairs of calls, and does not search for a linearization.

## Every report

| Count | Report | Explanation |
|---|---|---|
| 25 | A gateway gave `unavailable` for the repetition of a committed call whose host was down | [Bug 1](bugs/gateway-denies-committed-call.md), fixed in 79655c42 |
| 4 | The same from a gateway that had no contact with the servers yet | Now [a documented limit](../docs/guarantees.md#limits). It is not in the column of reports |
| 17 | A repeated fork got `limit_exceeded`, and left its workspace | [Bug 2](bugs/failed-repetition-keeps-workspace.md), fixed in 33e6c490 |
| 1 | The same after that fix | **Open.** The fork committed while the leader's replies were dropped, and its host's lease expired during the call. It has no reproduction, and its cause is not confirmed |
| 15 | The repetition of a disconnected fork of a staged head got `not_found` | [Bug 3](bugs/broken-connection-deletes-forked-workspace.md), fixed in e12c74f9 |
| 1 | On ad486721, the tenth try of a committed fork got `unavailable` through a gateway, and the workspace stayed | **Not explained.** Most servers were down, and the first try's host was returning on an old disk. The documented limit of such a host fits, but the record does not say which host replied |
| 1 | On ad486721, the scrub still suspected two packs over three minutes after its first 404 from Garage, one of whose nodes had lost its disk | **Not explained.** No checkpoint was marked, each retained one was read back, and `verify --all` was clean. The packs may have been garbage |
| 14 | A mount or a checkpoint differed from the job's model | Bug 1 or that limit: the model had believed `unavailable` for a restore or a write |
| 3 | A rescue differed from its mount | The harness, probably. Each followed a fenced restore, and the scan counted its private directory. None recurred without that |
| 76 | One job got `ENOENT` for its mount's path | The harness. A takeover had failed its move after the unmount, as the error said |
| 1 | A fenced mount differed from the model in one file | The harness, probably. It forgot a rejected write if a second one followed. None recurred after that was corrected |

These reports are not in the counts, because the checker was corrected for them:

- One probe wrote for 1.6 s past the grace window, and the earlier harness reported 14 such cases. In each, a simulated reboot had detached the mount and left its writer alive.
- The earlier harness saw 1 acknowledgement in an outage. It repeated a request that had been sent before the outage.
- `write` to a read-only or fenced mount gives `failed_precondition` or `permission_denied` with the errno's text, and `move` gives `failed_precondition`. Nothing is wrong, but the codes do not say that the cause can end.
- In a trial run, `cluster recover` in a store outage lost two staged checkpoints, acknowledged in the last 3 s. Their host's worker had restarted. They were marked as corrupt and the head was rolled back, [as documented](../docs/design/staging.md#restore-and-recovery).
  The other reports of the trial runs were bugs 1 to 3 and errors of the harness.

## The checker can fail

It reported each of 25 violations that were planted in a recorded history, at least one for each of its 19 rules. It also failed on three builds with deliberate bugs, after 45 s of load each.

| Failpoint | Reports |
|---|---|
| `acknowledge-before-upload` | 583 of durability, 290 of unreadable refs, and `verify --all` |
| `drop-before-stored` | 6 of unreadable refs and 94 of unexpected errors. The servers never became healthy for the read-back |
| `skip-epoch-check` | 5 checkpoints after a takeover |
