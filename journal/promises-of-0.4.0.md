# What 0.4.0 promises beyond 0.3.0, and the limits that it added

Three model testers, none of which wrote the code, made these lists from the documents at 7df363c5, before they tested it. The lists are of that commit, so a later fix may have removed a limit.

A document `x` is `docs/x.md`, and `d/x` is `docs/design/x.md`. An id in a first column belongs to its own part. Any other id, such as S1 or G10, is from an earlier list of the promises of 0.3.0, which the project does not have.

## The core

### New or stronger

| Id | Promise | Document |
|---|---|---|
| N1 | In a store outage a checkpoint of up to 16 MiB of files (17 MiB in all) succeeds, and survives its host and one server's disk. It was 1 MiB (S1) | guarantees, d/staging |
| N2 | A staged checkpoint can be forked, mounted, restored, exported and diffed at once on any host, as far as caches have its other data (replaces S2) | d/staging |
| N3 | Such a mount keeps reading while the servers are down: the host copies the staged packs first, and keeps them until the store has them | d/staging |
| N4 | A `mount` that may fence copies those packs before it takes the lease | d/staging |
| N5 | The servers keep recently stored packs readable until they restart; `verify` and an unmount's check never count those | d/staging |
| N6 | Packs over 1 MiB take at most half of staging, so they cannot keep small ones out | d/staging |
| N7 | Small packs share bundle objects. A read needs no server, and a wrong clock costs requests, never data | d/staging |
| N8 | A pack that moves (compaction, own key) stays readable throughout, with no notice to readers | d/format, d/garbage-collection |
| N9 | A dead object goes in the same cycle, a sparse one within three intervals or on `gc`, and any dead pack within 7 days or on `gc --full-scan` | d/garbage-collection |
| N10 | A compaction checks each pack's checksum, and leaves a bad one in the old object | d/garbage-collection |
| N11 | A delta has its full node's digest, and keeps its base's pack alive. Entries that it adds are read by path without the base | d/format |
| N12 | Imports, resident workspaces and clusters without bundles store no deltas | d/format |
| N13 | A restore of the catalog loses at most the last 10 s of checkpoints; the end of the log and the newest backup keep their packs | operations, d/control-service |
| N14 | A delayed DELETE cannot corrupt a restored catalog | d/garbage-collection |
| N15 | After a lost pack, every workspace that was forked from or restored to it is rolled back too, a fork to its nearest intact ancestor | d/staging |
| N16 | A restored catalog releases the mounts that ended after its backup | d/mounts |
| N17 | A policy releases only what its rules say, with ages from the next retained checkpoint; a clock step releases nothing early | operations, d/garbage-collection |
| N18 | No policy releases a head, a first or labelled checkpoint, one of a protected workspace, one that is mounted, read, staged, last before a staged one, a repair or a fork's origin, or one that the last 16 restores overwrote or came from | operations, d/garbage-collection |
| N19 | Thinning takes only autosaves, and keeps each mount's last one and any that `tine checkpoint` has returned | d/garbage-collection |
| N20 | `suspend-gc` stops policies and expiry too. `NAME@start` names a workspace's first checkpoint | operations, CHANGELOG |
| N21 | The scrub finds a lost or changed pack within two passes, and marks exactly the checkpoints that need it. The next checkpoint or import repairs the head, and putting the pack back clears the marks | d/scrub |
| N22 | A crash after the lease is finished by the next worker; a crash before it leaves nothing. `not_found` from `unmount` or `discard` means that no mount is left | d/mounts |
| N23 | An unmounted layer stays until the store has returned its files, and is kept for a rescue after a loss | d/mounts |
| N24 | A volatile fork's checkpoints are as durable as any other. After an unclean stop it stays read-only, and `checkpoint` and `rescue` give `corrupt` | d/mounts |
| N25 | A final rejection is a request id's result for a day, so no delayed try takes effect | d/control-service |
| N26 | Listings from followers are as current as the leader's. `delete --selector` never deletes a workspace that has stopped matching | d/control-service |
| N27 | Idle hosts copy resident packs from peers, never from the store, in at most half of `cache_size`. No job waits for or fails by a hot set | d/caching, d/profiles |
| N28 | Overload never rejects the checkpoint of an unmount, a job's end, a restore or an autosave | d/staging |
| N29 | "No fault leaks stored data" has lost its exception for old disks and catalog restores | guarantees |

### Limits and exemptions added since e982b66b

| Weakens | Limit or exemption | Document |
|---|---|---|
| G10 | A fork of `run --rm` or with `owner_pid` is volatile: `fsync` does nothing, and a power loss keeps only its checkpoints | guarantees, d/mounts |
| C22, C8 | `unmount` returns before it reads the saved files back; a loss then shows only as a `fenced` layer in `list --local` | CHANGELOG, d/mounts |
| S15 | An import no longer reads back what it reuses, without `--force` | CHANGELOG, d/stores |
| B1, G2 | A checkpoint or import can inherit the store's loss until the scrub finds it: 26 hours to 7 months at the default rate | guarantees, d/scrub |
| B1, O5 | With a healthy store a small checkpoint is now only staged for up to 1.5 s. `recover` needs hosts' caches for the last 4 s, or 20 s in a backlog (was 2 s) | CHANGELOG, d/staging |
| N13 | A restore loses all checkpoints since the start of a store outage, and the log's last second can name packs that the store never got | operations, d/staging |
| K15 | Deletions stop waiting for the log if the store is full or has rejected the log for a minute | d/garbage-collection |
| K16 | `--confirm-stopped` with old servers running loses acknowledged checkpoints; a recovery from an old disk can lose data to a DELETE that a full store delays | README |
| N2 | Listing a changed directory of 8 or more entries needs its base, from the store or a cache. Past 16,384 packs, 4 GiB of copies, 256 sources or 32,768 dependents, and after a restore or recovery, the call waits for the store | d/staging |
| B13, L29 | An overloaded host rejects `tine checkpoint` at once as `unavailable` | d/staging |
| G6 | A repetition that reaches no daemon is `unavailable`, although the first try may have taken effect | guarantees |
| A13 | A rejected request id keeps its error for a day | CHANGELOG |
| C7 | A fork that is cut off after its lease leaves a workspace, or a mount, until the caller removes it | d/mounts |
| G13 | A deleted small pack's bytes can stay for 7 days, and a deleted workspace's names until two more bases | operations, d/control-service |
| A19 | After a restore or recovery, `NAME@0` of a new named fork is `not_found` | CHANGELOG |
| K8 | `--keep-last N` counts checkpoints that a policy has released among its N | d/garbage-collection |
| B13 | At 2,500 checkpoints a second, collection falls behind | README |
| O13 | Hosts before 0.3.0 are rejected, and servers cannot be upgraded one at a time | CHANGELOG |

### In `test/fault`

| Change | Where |
|---|---|
| After a power loss, one save of each mount may fail as `corrupt` ("stopped uncleanly") | validate/mount.go, validate/validate.go |
| A scenario runs up to 6 rounds with further seeds until it has exercised its subject. All rounds are checked | scenario/repeat.go |
| The crash points of `internal/host/layer` are left out of the list that `TestCrashAtEveryStep` must cover | fault_test.go |
| At most one cluster for every two processors, and recorders get their own scheduling session | fault_test.go, scenario/recorders.go |
| `log-restore` waits until the log and the packs are in the store, and then 1 to 3 s more, so it does not test the bound of 10 s | inject/catalog_restore.go |
| A restore's lock may also be named `commondir` | traffic/files.go |
| Stricter: a layer from an old disk is exempt only if the catalog has "no record of this mount"; bundles count as leaks; a mark of the scrub fails a run | scenario/kept_layers.go, scenario/leftovers.go |

## Clients and connectors

| Id | Promise | Document |
|---|---|---|
| N1 | A token reaches only the workspaces that its patterns match. Other names are `permission_denied`, other digests and mount ids `not_found`; listings, events, counts and fork origins reveal nothing else | gateway |
| N2 | A token names no host path, owner, `tine/` label or operator call, writes no derived workspace, and uses no read-only mount of another token | gateway |
| N3 | A revocation holds before `token revoke` returns, for running streams too, and survives a catalog restore | gateway |
| N4 | `--max-mounts` and `--max-workspaces` are exact across gateways | gateway |
| N5 | Replicas work behind any TCP or HTTP/2 load balancer, or as a list of URLs. A request id means the same on each, and a repetition keeps its first mount | gateway |
| N6 | `move` saves, unmounts and remounts with the same options; a repetition continues it | gateway |
| N7 | A rate or concurrency rejection is `limit_exceeded` (429), and has changed nothing | gateway |
| N8 | Every change and denial gets an audit record, without file content | gateway |
| N9 | An upload is an import. It is unpacked as the token's uid, within `max_layer_size` and half of the free scratch space | gateway, host.proto |
| N10 | `write` puts standard input in a file inside the mount, as a job would. An append that a crash cut off is `failed_precondition` | cli, host.proto |
| N11 | Events come in commit order, exactly once across failures, from a cursor that any host or gateway continues; a listing plus events mirrors the workspaces | api |
| N12 | The Go client and the SDKs add request ids, repeat a broken call for 5 s, resume a stream at its next byte, and fail only after a minute without progress | api |
| N13 | SDK clients may be shared by threads, keep non-UTF-8 paths, and raise the error class of the code | api |
| N14 | MCP tools do only what the socket or token allows, bound their results, keep user text apart from fields, and outlast daemon restarts | api |
| N15 | `tine rg` gives ripgrep's output and exit status; no answer depends on the index | search |
| N16 | `ls`, `cat` and `diff` show saved content, stay inside the snapshot, and page over fixed checkpoints | cli |
| N17 | A labelled checkpoint is always appended | cli |
| N18 | A job in a namespace has its own network, processes, IPC and view of the user's files, or does not start | jobs |
| N19 | Its changes in temporary directories and visible `HOME` entries are written back with the user's rights; every change that is not is named | jobs |
| N20 | The write-back never overwrites or removes what another process changed meanwhile, and keeps a backup of what may be an only copy | design/isolation |
| N21 | Discarded changes are retained for up to 7 days | design/isolation |
| N22 | `run` relays the job's TCP and UDP; `--host-port` and `--publish` cross the boundary | jobs |

### Limits and exemptions added since e982b66b

| Weakens | Limit | Document |
|---|---|---|
| N3 | A gateway cut off from the servers serves for 2 minutes; a gateway's certificate cannot be revoked | gateway, security |
| N4 | Derived workspaces and stored bytes are not counted; fenced mounts and a dead host's are | gateway |
| N1 | A cursor shows the cluster's event count; a token reads the events of an earlier workspace of a name that it may read | security |
| N5, A3 | `GetProgress` finds only the calls of the replica that it reaches | gateway |
| A12 | A repeated fork is `outcome_unknown` while its host is down; a catalog restore forgets newer ids and mounts | gateway |
| A13 | An id that the catalog rejected keeps that error for a day, where it was free again | api, CHANGELOG |
| G7 | A repetition that reaches no daemon, or that a gateway rejects unread, is `unavailable`, with the outcome still unknown | guarantees |
| N8 | Audit records are not synced, are cut at 8 KiB, rotate at 8 x 64 MiB, and bad-token rejections are sampled | gateway |
| N9 | An upload sends everything each time; a shallow clone is `unsupported`; `run` is `unsupported` through a gateway | gateway |
| N10 | A job can see a part of an input above 512 KiB | cli |
| N11 | Cursors end after 2,097,152 events or a restore; read-only mounts and imports have no `mounted` event | api |
| N15 | I/O errors of ruled-out files are not reported; an index outlasts deleted workspaces, with their names and trigrams | search |
| N14 | MCP is untested with an agent product; by name it can act on a successor's mount | api |
| B5, N19 | Hidden `HOME` entries, XDG directories and a daemon's state directory are discarded; nothing is written back after SIGKILL; hard links, sockets and FIFOs are not kept | jobs, design/isolation |
| N21 | Retention takes a tenth of the free space, 10,000 jobs, and nothing on a tmpfs | design/isolation |
| N18 | Daemons in shared paths and Docker containers are outside the job; no ICMP or multicast; 125 private directories; `EXDEV` and `EBUSY` in them | jobs, design/isolation |
| G10 | A fork of `run --rm` or `owner_pid` is volatile: `fsync` does nothing | jobs |
| A28 | Callers outside the daemon's PID namespace are rejected | CHANGELOG |

## The operator's tools

### New promises

| Id | Promise | Document |
|---|---|---|
| U1 | With all servers stopped, upgraded and started, hosts of 0.3.0 keep working | CHANGELOG |
| U2 | A host's restart on the new release keeps its unsaved changes | CHANGELOG |
| U3 | All that earlier releases stored is read as it is; digests stay; an old command keeps its old effect | CHANGELOG, control-service |
| U4 | Bundles start once no 0.3.0 host is live or has mounts; only then is such a host rejected | CHANGELOG, staging |
| U5 | The changelog lists what can break a script or a deployment | CHANGELOG |
| U6 | Selections work while the leader builds the indexes of an upgraded catalog | control-service |
| BK1 | The loss of all servers' disks costs at most 10 s of checkpoints, or all since the start of a store outage | CHANGELOG, operations |
| BK2 | `cluster restore` replays the log to its end and prints the time; `--backup NAME` returns to that point | operations |
| BK3 | A missing, corrupt or foreign segment fails the restore, which names it; `--stop-at-gap` restores the state before it | operations |
| BK4 | The log's end and the newest backup keep their packs; a deletion waits for the log | control-service, garbage-collection |
| BK5 | The store keeps 24 backups, two bases, and all that those need; nothing counts until a majority finds it | control-service |
| BK6 | Each incremental backup checks its base and segments, and a missing or corrupt one starts a new base | control-service |
| BK7 | `cluster status` shows the age of what a restore would lose; the leader catches up by itself | operations |
| BK8 | No commit waits for a backup; no pack is deleted until the copy after a restore or a long outage is complete | control-service, operations |
| BK9 | A delayed DELETE does not corrupt a restored catalog | CHANGELOG, garbage-collection |
| BK10 | A restored catalog releases the mounts that ended after its backup; removed hosts and revoked tokens stay rejected | CHANGELOG, control-service |
| BK11 | `restore` and `recover` fail while a former server neither responds nor refuses | control-service |
| BK12 | A head that needs a lost staged pack rolls back and says so, also in forks of it | staging |
| BK13 | The runbook's three steps let `gc` free a full store | operations |
| SC1 | The scrub finds a lost or changed pack by the end of the next pass, and marks the checkpoints that need it | scrub |
| SC2 | A fork, restore or advance to a marked checkpoint is `corrupt`; the next checkpoint or import repairs the head | scrub |
| SC3 | Putting the pack back clears every mark; an outage or an unreadable pack marks nothing | scrub |
| SC4 | The scrub stores the packs of a bundle with a corrupt index again | scrub |
| RT1 | A policy deletes no workspace, and releases no head, first, labelled, protected, mounted, staged or in-use checkpoint | operations, garbage-collection |
| RT2 | A dead small pack's bytes go within 7 days, or on `gc --full-scan`; a compaction needs no notice to readers | garbage-collection |
| M1 | A staged checkpoint of up to 16 MiB can be forked, mounted and restored in a store outage | staging |
| M2 | A copy of a running host does not release its original's checkpoints | CHANGELOG |

### Limits and exemptions that were added

| Limit | Document |
|---|---|
| Servers cannot be upgraded one at a time or downgraded; hosts before 0.3.0 are rejected; releases do not share caches | CHANGELOG |
| A host needs a restart, not `host upgrade`; jobs of an older `run` must end first; a daemon that cannot load BPF exits | CHANGELOG |
| `confirmations_per_minute`, `--warm` and the alias `ls` are rejected | CHANGELOG |
| A rejected request id keeps its error for a day | CHANGELOG |
| `unmount` returns before its read-back, and an import reads back nothing (C22 and S15 are weaker) | CHANGELOG |
| A checkpoint or import can inherit a store's loss until the scrub finds it: 26 hours to 7 months | guarantees, scrub |
| An older pack gets its checksum from the first scrub, which misses earlier changes | scrub |
| Forks of `run --rm` and `owner_pid` lose synced changes in a power loss (G10 is weaker) | guarantees |
| Every small checkpoint is staged for up to 1.5 s; `recover` needs the hosts' caches for the last 4 s (was 2 s) | CHANGELOG, staging |
| The log's end can name packs of its last second that the store never got | staging |
| After a restore or recovery `NAME@0` of a new named fork is `not_found` for good (was: until `resume-gc`) | CHANGELOG |
| Deletions stop waiting for the log if the store is full or has rejected it for a minute | garbage-collection |
| A DELETE's record lasts 7 days; a deleted pack's bytes can stay 7 days; a deleted name stays for two more bases | garbage-collection, control-service |
| A store that takes no write is collected only with one backup left; a restore then gets only that one | operations |
| `backup_interval = 0` also turns the log off; a replay can take 3 minutes | configuration, control-service |
| `--confirm-stopped` with running servers, and a recovery from an old disk with a delayed DELETE, lose checkpoints | README |
| A daemon rejects callers outside its PID namespace | deployment |
