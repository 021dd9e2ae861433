# Checkpoints in a store outage

**State: both designs were built and [compared](second-store.md). Staging won, and is [the default](staging-by-default.md).
Every latency and rate in this entry is computed, from before either was built.** [The last section](#the-servers-as-built) says where the code differs.

## The problem

A checkpoint PUTs its pack and then publishes, so it is as slow and as available as the store. On 50 hosts with four MinIO nodes a small
one took 35 / 56 ms (p50 / p99). With one node paused, 1,172 of 2,199 failed. [The limit on requests](store-limit.md) turned those errors into waits,
but until the store returns the work still exists on one host only.

| Case | Target |
|---|---|
| 250 checkpoints a second | 12 / 25 ms |
| A store node paused, or the store down for 10 minutes | No error, and p99 within twice the healthy one |
| A backlog of 20,000 | Acknowledged in 15 s, with no election |
| 2,500 a second, on a store that can take them | p99 50 ms |
| A read-back right after a checkpoint | No slower |

The candidates are **staging**, in which a small pack waits on the servers' disks, and **a second store**. Staging has seven rules:

1. `Publish` names a majority of servers that synced the pack, with their incarnations. A copy stays until the catalog says that the pack is stored or garbage.
2. Lost copies are repaired. A removal waits for that, and voting does not. A recovery rolls an incomplete head back.
3. A mount never needs the servers to read. Only a checkpoint that is wholly in the store becomes a base, a restore target or another workspace's source.
4. No key is [written twice](uploads-in-doubt.md).
5. A backup restores whole. `verify` and the collector see both locations.
6. The space is bounded and preallocated.
7. Staged bytes delay no heartbeat, renewal or fork.

## Staging

### Staging is a hedge of the PUT

The host PUTs the pack under its usual key, as today, and also sends it to a majority of the servers. It publishes after whichever finishes first.
If staging won, the PUT continues, and the host then reports `RecordStored`. The leader flushes only the packs for which no report comes.

| Option | p50 | From a checkpoint's start until it can be forked | Servers' egress, store healthy | When staging is full or busy |
|---|---|---|---|---|
| Stage only when the PUT is late | 35 ms | As today | None | The PUT is already running |
| Always stage, and the servers flush | 15 ms | Today's, plus staging and two commits: 18 ms more | 12 MB/s at 250 a second | The PUT starts late |
| **Both at once** | 15 ms | As today | None | The PUT is already running |

So any server may reject any pack at no cost, which is all that rules 6 and 7 need. The price is a second command for each staged checkpoint.

| Pack | Staging starts |
|---|---|
| At most 256 KiB, and the median of the host's last 16 small PUTs is over 8 ms | At once, as an *optional* request, which a busy server rejects |
| At most 256 KiB, and the PUT has taken 8 ms on a faster store, or 50 ms after a rejection | As an *urgent* request, which may queue |
| At most 1 MiB, or a call has just waited for this workspace to be stored | Urgently, once the PUT has taken 250 ms |
| Any of these, while the host's last PUT failed or is over 250 ms old | Urgently, at once |
| Larger; a checkpoint's second pack; an import or rescue; a [resident](../docs/design/caching.md#residency) workspace | Never. The call waits for the store, as today |

A resident workspace is excluded because its head is what jobs fork. One staged checkpoint of a trunk would block every fork of it for the whole
outage, where today the head stays forkable. That exclusion was [later removed](staging-and-the-control-path.md#resident-workspaces).

### Every server gets every pack that waits

A server fetches each pack that its own replica of the catalog has shown as staged for 2 s. With a healthy store that never happens.

The alternative keeps a majority of copies, and records their holders. It needs 3/5 of the space on five servers. But it also needs a holder list in each
row, a command for each repaired copy, and a planner. And `cluster recover` keeps one server, which would lack 2/5 of the packs: nearly every chain of ten minutes would
break within its first few checkpoints. With all copies the survivor lacks at most the last 2 s, plus any backlog of its fetches, and repair, a new server and an old disk are one loop.

**Incarnations.** A server cannot tell an old disk from a current one, so every start commits `RegisterStaging`, and the index of that command is the process's
incarnation. Nothing of it is stored on the disk. A receipt carries it, and `Publish` compares it with the catalog's row.

**Repair.** A server's `complete_index` is the highest command index up to which it has every staged pack. It is *repaired* once that reaches its incarnation.
It votes and accepts new packs meanwhile. The rule of one lost disk at a time now means "until the previous server is repaired", and the health check waits for that.

**Membership.** A removal commits `RetireStaging`, after which the server's receipts do not count. It waits until a majority of the remaining servers
is complete up to that command, and then changes the Raft membership. That needs no store. A new server is an empty disk.

### The catalog

A checkpoint has at most one staged pack. It is *complete* if neither it nor an earlier checkpoint of its workspace has one. Rule 3 keeps other
workspaces out of that definition, so it is one comparison with the workspace's `complete_sequence`.

| Row | Key | Value |
|---|---|---|
| `U` | index of the `Publish` | Pack id, size, CRC-32C, sequence, parent sequence, time, flush count |
| `S` | (workspace, sequence) | That index |
| `J` | server name | Incarnation, capacity, whether it is retired |
| `W`, `P`, `A` | as today | `complete_sequence` and `has_lost_pack`; the stored key's number and the flush count; totals and `flush_bases` |

| Command | Effect |
|---|---|
| `Publish` with holders | Rejected unless they are a majority of the members, current and not retired. Adds the `U` and `S` rows |
| `Fork`, `Acquire`, `Pin`, and a source in another workspace | Rejected unless the checkpoint is complete. A pin for `export`, `diff` or `verify` is exempt |
| `BeginFlush` | Increments the flush counts of a batch, and returns the key numbers |
| `RecordStored` | Deletes the rows, and advances `complete_sequence` |
| `RegisterStaging`, `RetireStaging`, `RecordLost`, `RollBack` | See above and below |

### Keys

The host writes `KEY`, at most once. The leader commits a number from 1 to 32, PUTs `KEY.n` once, and records the pack only after an acknowledgement.
It takes numbers only after a probe PUT has succeeded, so an outage uses at most one for each pack in flight. A pack that uses all 32 stays staged, and raises an alert.

A reader that misses `KEY` tries `KEY.1`, then 2 to 4, then the rest, and remembers the number. A pack from an outage so costs its loader one more
miss, and a pack that is really gone costs 33. The servers take the number from the row.

A recovery forgets numbers that the lost log committed. So the packs that it inherits are flushed as `KEY.(F+n)`, where `F` is the index of its fence, which
[no other history has](restored-catalog.md). The catalog lists those bases. A host gets them with its reconciliation, and stores them before it mounts anything.

### Who reads a staged pack

Never a job: a mount reads its base and its layer. The others ask the local cache, then the servers, then the store, and only for the packs of a workspace whose checkpoint is incomplete.

| Reader | Behaviour |
|---|---|
| The writing host's next checkpoint, and `status` | It reads the head's nodes from its cache, which has every small pack that it uploaded. After an eviction or a reboot it reads the servers, which a checkpoint needs anyway. While the store fails, the build skips its optional reads, whose budgets are 1 and 2 s |
| `export`, `diff` | They work in an outage, if the rest of the snapshot is cached or resident |
| `verify` | It skips the cache, and counts the packs that it found only on the servers |
| The collector | It traces through both locations. It holds every checkpoint from the last complete one on, unless the workspace is deleted. It deletes all keys of a dead pack, and none of a live one |

**`unmount --checkpoint`, then `mount` elsewhere, in an outage.** The unmount succeeds, and the work is safe on the servers. The mount takes no lease and fences nobody.
It moves the workspace's packs to the front of the flush queue, waits up to its timeout, and fails as `unavailable`, naming the last complete checkpoint, which can be forked.
It succeeds one flush after the store returns. `fork` and `restore` behave alike. This is the cost of rule 3; today the unmount itself would wait.

### Backups, recovery and restore

A backup holds no pack. Its manifest is written only once every pack that its snapshot shows as staged has been stored. A backup needs the store anyway.

Recovery and restore are then one procedure. For each inherited row, a server fetches the pack from another server or from any of its keys, and the leader flushes it
under a new key. If no member has it and the verified store has no key of it, the leader commits `RecordLost`. When a workspace has no staged row left, the existing
audit judges its checkpoints. If the head is corrupt, `RollBack` appends a copy of the newest intact one, so sequences still only grow.
The checkpoint's message, the log and `cluster status` say what was lost.

### The servers' file

One file, allocated whole at the first start: 16 GiB, or a quarter of the free space. It is a 4 KiB superblock and segments of 4 MiB.

| Part | Fields, big-endian, with sizes in bytes |
|---|---|
| Superblock | `tinestg` and a version byte (8), segment count (4), random salt (16), cluster id after its length, CRC-32C (4) |
| Record, padded to 4 KiB | pack id (32), length (4), CRC-32C of the pack (4), the first 16 bytes of the SHA-256 of the salt and those fields, the pack |

One writer takes all waiting records, appends them with one write and one `fdatasync`, and then replies. It uses no timer: a batch is what arrived during the previous sync.
The index is in memory, and a start rebuilds it by scanning each segment up to its first invalid record. A pack never changes, so a stale record is a valid copy, and
the file needs no sequence numbers or deletion records. The salt keeps a job's file contents from passing for a record.
The lowest free segment is used first, so a healthy cluster overwrites the same few, with no metadata to sync.

A server accepts a new pack only while all staged bytes fit in 7/8 of the smallest server's file. The rest is for fetches, and for moving the last records out of a segment.

### Rule 7

After a control outage 1,000 hosts send at once: 35 MB for each follower, which is 390 ms on its link, against an election timeout of 400 ms. A rejection after the bytes have arrived
is too late. So a host first asks for a grant, on a connection of its own, and a server grants at most 512 KiB that it has not yet synced, or one larger pack. That bounds the queue of the link at 5.8 ms, or 11.7 ms
for a pack of 1 MiB, and the disk's at one batch, whatever their speeds. Hosts prefer followers. Flushes and replies to fetches share 32 MB/s of egress.

Carrying the packs in the Raft log would need none of this, but a leader that sends each to four followers stops at 480 a second with no room for anything else.

## The model

`spec/stage.pml` has the host, the servers, the flusher, a store whose PUTs in doubt can appear and then destroy their key, the collector, a removal, recoveries and restores.

| Bounds | States |
|---|---|
| 1 server, 2 checkpoints, a recovery or restore | 739,409 |
| 3 servers, 1 checkpoint, 2 disk losses, a removal and a replacement | 298,346 |
| 1 server, 1 checkpoint, 2 flush numbers, 2 recoveries or restores | 167,904 |
| 2 servers, 1 checkpoint, a disk loss, a recovery or restore | 65,004 |
| With `-long`: 1 server, 2 checkpoints, 2 recoveries or restores | 10,233,737 |
| With `-long`: 3 servers, 1 checkpoint, a disk loss, a removal, a recovery or restore | 4,754,440 |
| With `-long`: 3 servers, 2 checkpoints, 2 disk losses | 14,870,839 |
| With `-long`: 1 server, 2 checkpoints, 2 flush numbers | 177,433 |
| With `-long`: 5 servers, 1 checkpoint, 2 disk losses | 229,062 |

None has a violation, and each of the 23 mutants has one. The first version varied three servers in every configuration, and had not finished two of them after 40 s.
Rules 6 and 7 are about space and latency, and need tests of the code instead.

### Counterexamples

The seven rules leave these open. Each was a first choice in this design, or the obvious shortcut. They were noticed while the model's actions and properties were being written,
and spin then confirmed each as a mutant. It found no fault in the corrected design. The traces are its shortest.

| Mutant | Trace | Correction |
|---|---|---|
| `REUSE_NUMBERS_AFTER_RECOVERY` | The PUT of `KEY.1` stalls. A recovery forgets its number, writes `KEY.1` and records it. The stalled PUT destroys it | Numbers start at the fence's index |
| `TRUST_VISIBLE_KEY` | The host's PUT is in doubt, but visible. The leader finds it, and records the pack. The PUT is then aborted | A key that was found is only a source for a new flush |
| `DELETE_SURPLUS_KEYS` | A backup's pack is at `KEY`. A recovery flushes it again, and the collector deletes `KEY` as a duplicate. A restore of the backup knows only `KEY` | Keys are deleted only with their pack |
| `COLLECT_LAST_COMPLETE` | With `--keep-last 1`, a staged head releases its parent. A recovery loses the pack, and has nothing to roll back to | The last complete checkpoint is held |
| `COUNT_RETIRED_SERVER` | A removal finds nothing to wait for. A delayed `Publish` then names the removed server and one that has lost its disk | Retire first, then wait |
| `SEARCH_ACROSS_INCARNATIONS` | B reports no copy, and then fetches it from A. A loses its disk, and reports no copy. The pack is declared lost while B has it | `RecordLost` names the incarnations from before the search |

Three more came from reading the code, and are outside the model:

- **Rolling back to the checkpoint before the lost pack** discards later ones that do not use it, as after a restore of a backup whose pack has since been collected. So the audit decides.
- **Waiting for a flush inside `Fork`**, as for an audit, would hold an admission slot for a whole outage, and each rejection halves the host's window for all commands. So the wait is a call of its own.
- **A writer that checkpoints without pause** never has a complete head, so a fork of it would starve. The reply to `Publish` tells it that a call waits, and it then prefers the store.

## A second store

**The id.** Bit 63 of a pack id's epoch field selects the store. Epochs have at most 16 digits, so no existing pack has it. Trees store the field as a 64-bit LEB128 number, and keys in decimal, so neither
format changes, nor does a digest, the peer protocol or the cache's index. A node grows by up to 9 bytes for each such pack that it names. Three comparisons of epochs must mask the bit.
A bit of the nonce would not do: half of all existing packs have it set. A fifth field would change five encodings.

| Part | Design |
|---|---|
| Routing | A `store.Store` that reads the bit from the key. Each store has its own limit, guard and marker, and the catalog records both markers |
| Choice | A host uses the first store. After a late or failed PUT it uses the other, until a probe PUT is timely. A burst goes to the one with the shorter queue |
| A late PUT | After three times the median, and at least 50 ms, it counts as in doubt. The existing path uploads the pack under a new id, now of the other store, and then the nodes that name it |
| Collector | Deletes by id, and keeps an orphan cursor for each store. An outage of one must not end the cycle for the other |
| Backups | Go to the store that works. A restore lists both |
| Release 0.1.0 | Its hosts would look in the first store, so a second one is added only after the upgrade. It cannot be removed while it has a pack |

It needs no new command on the checkpoint's path, and no repair. A checkpoint is in a store when it is acknowledged, so it can be mounted at once, and large ones work too.
But a snapshot then needs both stores: reads of uncached data fail when either is down, and the loss of either loses data.

## Rooflines

A pack has 47 KB, a link carries 90 MB/s, a round trip takes 2 ms, and the store takes 580 PUTs a second. The [measured](checkpoints-during-collection.md) parts of a checkpoint on one machine are 5.4 ms for the layer's sync, 1.9 ms for `Publish` and
0.9 ms for the rest. A sync takes 1.1 ms. The build's 1.5 ms is an assumption.

| Step of a staged checkpoint | ms |
|---|---|
| The call and the capture | 0.9 |
| Build 1.5, grant 2, three copies 1.6, round trip 2, sync 1.1. The layer's sync runs beside these | 8.2 |
| `Publish`, with two round trips | 5.9 |
| **p50** | **15.0** |
| With the grant requested before the capture | 13.0 |
| With no upload at all, which leaves the layer's sync | 12.2 |

So **12 ms is out of reach** of any design until the layer's sync and the capture get shorter. Three round trips, the copies and two syncs alone take 9.8 ms.

| Case | Staging | Second store |
|---|---|---|
| 250 a second | p50 15 ms. Each of four followers receives 8.8 MB/s | 35 / 56 ms, as today |
| A node paused, or a store down | As when healthy, after one checkpoint on each host if that was not staging already | On each host one checkpoint takes the delay and two PUTs: about 135 ms, 2.4 times the healthy p99 |
| 10 minutes down | 150,000 packs, 7.05 GB, or 7.4 GB padded, on every server, at 11.8 MB/s. 16 GiB lasts 20 minutes | No limit |
| Draining that | 455 s at the store's spare 330 a second; 220 s at the egress limit | Nothing to drain |
| Repairing an empty disk at the end of it | At least 135 s from two sources, with new packs arriving | |
| 20,000 at once, 940 MB | 15 s needs 47 MB/s on each of four followers, or 63 MB/s on each of two. At the links' speed it takes 7.8 s, or 10.4 s with three servers | 17 s on two such stores, and 34 s on one |
| 2,500 a second, 118 MB/s | All of it would be 88 MB/s for each of four followers. Optional requests get 16 MB/s, so 18% is staged, and p99 is the store's | The store's |
| 2,500 a second with the store down | Each server would need 118 MB/s, so its fetches fall behind. The space lasts 2 minutes | The other store's capacity |
| Read-back, from the checkpoint's start | As today | As today |
| Read-back, from the checkpoint's return | It waits about 18 ms for the PUT. The host gives each staged pack to its owner in the peer cache, which saves another host at least one GET of 25 ms. On the same host it is 18 ms slower | As today |
| p99 during collection | The store's deletes leave the path. The leader's share of the rise remains | Unchanged |

## Expected choice

Staging, if it passes the fault suite: it needs no second service, more than halves the latency, and is the only one that meets the backlog's target. The second store is better for large checkpoints, for
moving a workspace during an outage, and for outages of hours. The comparison has to measure these, which the arithmetic cannot give:

- the share of real packs, with git commits, above 256 KiB and above 1 MiB;
- what the staging file's syncs add to the Raft log's, on one disk;
- whether 512 KiB of grants sustains 63 MB/s, which needs a pack synced within 8 ms of its grant.

## The servers as built

| Design | Code | Reason |
|---|---|---|
| A file of 16 GiB, or a quarter of the free space, by default | `staging_size`, 1 GiB by default | [The entry on the default](staging-by-default.md) has the options |
| A flush count in each row | The pack's row lists the numbers taken | The collector then deletes a dead pack's keys with no listing, across recoveries too |
| One small probe PUT | The nth number needs n probes in a row, each as large as the batch's largest pack | A nearly full store, or one that fails most PUTs, would use up all 32 numbers |
| 16 MB/s for optional requests | 32 MiB/s | 250 checkpoints a second with git commits need 18 MB/s on each follower of three servers |
| The audit of a workspace waits for its own staged packs | The background audit and all roll-backs wait for every inherited pack | One order of steps instead of one for each workspace. Complete checkpoints are still audited on demand |
| A search needs a reply from every member | It skips a retired member that is down | Otherwise the removal waits for the lost pack, and the search for the removed server |
| Nothing on old hosts | The leader offers staging only while no host of 0.1.0 is live or has mounts | Such a host cannot read `KEY.n`. One that joins later still cannot |
| Nothing on confirmations | `RecordStored` passes the same test, and budget, as `Publish` | Both make the catalog rely on a host's PUT |

The audit now treats an unregistered pack as missing. A lost pack's PUT in doubt can appear later, and the collector would delete it as an orphan.
The model had that condition, and the design's text did not.

Tests with real servers in one process cover the loss of every disk in turn, a removal, stale receipts, flushes in doubt, a restore, and a recovery with a
roll-back. Four deliberate bugs each break one of those checks: `build-on-staged`, `skip-staging-repair`, `drop-before-stored` and `collect-last-complete`.
The fault suite catches the second and the third. The other two lose data only with `cluster recover`, which it does not run.

Still open:

- A retirement is final. A removal that then fails leaves a server whose receipts do not count, until the removal is repeated.
- A pack that has used all 32 numbers, or that has lost every copy without a recovery, blocks backups until its workspace is deleted and collected.
- The leader reads the store's marker once after each batch of flushes, and does not read the packs back. That misses a replacement of only some of its endpoints.
