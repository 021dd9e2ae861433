# The journal of 0.2.0 admitted, or left unexplained, about 100 cases of loss, wrong answers, hangs, holes and broken promises

A model listed them, and another checked each against the code of 0.3.0. Duplicates are merged, and [weakened tests](loosened-tests.md) are apart.
**Run** means that the verdict rests on a run that was made for it, on a real cluster unless the row says otherwise. **Read** means the code, the manual or the linked entry, whose tests were not run again for this.
The kinds are loss (L), wrong answer (W), crash or hang (H), security (S) and promise (P). "Known issue" is a row of the README's table.

| Kind | Case | Verdict | Basis |
|---|---|---|---|
| L | An open resolves its path before a restore, and writes to the deleted file | Was still a bug. [Fixed](bugs/restore-loses-write-of-resolved-open.md), as is [an open that waits](bugs/restore-loses-write-of-pending-open.md) | Run |
| W | A detached import is repeated before the audit of a restored catalog | Was still a bug. [Fixed](bugs/detached-import-precedes-audit.md) | Run |
| W | A fork of an ancestor is `unavailable` at once, just after a store outage | Was still a bug, of any read. [Fixed](bugs/read-fails-after-store-returns.md) | Run, with a plain read |
| H | A control socket is not created again after `EMFILE` | Was still a bug. [Fixed](bugs/descriptor-shortage-ends-control-socket.md) | Run |
| P | A drain does not mention an unrecovered mount | Was still a bug. [Fixed](bugs/drain-is-silent-on-unrecovered-mount.md) | Run |
| P | A control socket inside a read-only mount gives `internal` | Was still a bug. [Fixed](bugs/socket-in-read-only-mount-is-internal-error.md) | Run |
| H | A pager after `run` stops after a prompt | A fix was undone, so it is a [known issue](bugs/prompt-stops-pager.md) | Run |
| H | The collector reads a workspace's rows into memory whole | No bug at real sizes, but there is no bound. It took 424 bytes for each checkpoint with a pack and a short root, at 200,000 and at 400,000. So the workspaces that are traced at once need over ten million to fill a server of 8 GB | Run, on a catalog alone |
| L | A step of the leader's clock expires workspaces | [Fixed](bugs/clock-step-expires-workspaces.md) | Read |
| L | An endpoint leads to another store, for a host or for the leader's flushes; false alarms about that | Fixed: [each pack is read back](read-back.md), which replaced the unsynced copies and their probes | Read |
| L | A host and the leader both use a copy of the store | [Fixed](bugs/leader-confirms-pack-in-store-copy.md) | Read |
| L | A recovered catalog runs beside the first one | The loss of packs is [fixed](bugs/second-catalog-collects-live-packs.md); the rest of that entry is a known issue | Read |
| L | `cluster recover` rolls back a staged checkpoint | [Fixed](bugs/recover-on-leader-loses-staged-checkpoint.md) while its host has the pack. Otherwise every copy is gone, which takes a majority of the servers' disks and is beyond the tolerated failures | Read |
| L | A backup keeps no pack alive | [Fixed](bugs/known-restored-backup-is-corrupt.md) for the newest. An older one is restored only by name, and the audit marks its losses | Read |
| L | A job unmounts its workspace in its own namespace, and writes | [Fixed](bugs/private-unmount-hides-writes.md) | Read |
| L | A server returns on a disk from when it was the only voter | [Fixed](bugs/known-sole-voter-second-history.md) | Read |
| L | A server returns on an old disk while a candidate is terms ahead | No bug known. The rule has a unit test, and no search of the model found a history that needs it | Read |
| L | A block snapshot of the layer volume is put back, and a young mount returns empty | No bug. It does, but that is an old disk: an older mount lost its later unsaved file too. Mounts that had saved since were `unrecovered` or `fenced`, and their checkpoints were whole | Run |
| L | A failed disk write drops unsynced changes; a device, or a kernel with `dioread_lock`, then needs the operator | The silence is [fixed](bugs/run-saves-rolled-back-layer.md), and the data went with the disk. [One case](bugs/reboot-after-disk-failure-saves-zeros.md) is a known issue | Read |
| L | Fragmented files on a full disk, since `nodelalloc` went; appending writers on Linux 6.1 | No bug known. `internal/layer/extent_test.go` and `TestManyWritersSurviveFullDiskWithStalledAllocator` still test both. The kernel's cause on 6.1 stays unexplained | Read |
| L | `unmount` succeeded once with a shell in a copy of the mount | No loss: the layer stays until its superblock is gone, and is [compared again](independent-unmount-check.md) then | Read |
| L | Garage runs an abandoned PUT of a key that is written twice | No bug known. The only second write is the repair of a pack that a host of 0.2.0 left unconfirmed, and that the store lacks | Read |
| L | Extended attributes, owners and FIFOs are dropped | [Fixed](bugs/unmount-drops-metadata.md) for attributes. The others hold no data, and each save warns | Read |
| L | An import of `git clone --shared` lacks its objects | No bug. The import has the whole directory, and warns with the remedy | Run |
| L | A mount that was fenced in an unfinished replay drops a directory's mtime | No bug. That `mount` never succeeded, so no job was given its path | Read |
| W | A failed rollback leaves a half-restored mount | [Fixed](bugs/autosave-publishes-half-restored-tree.md): nothing publishes it. If fencing comes in the middle, the call fails, and the head is whole | Read |
| W | A writer clears `O_APPEND`, or reverts a value, during a capture | Fixed for logs and large files; two stalled writes are [a known issue](bugs/reverted-value-missed.md) | Read |
| W | A read-only mapping keeps old bytes, also a database's that got no copy | [Known issue](bugs/read-only-mapping-keeps-old-bytes.md). Two cases of SQLite are fixed: [its `-shm` file](bugs/sqlite-reader-maps-stale-shm.md) and [an empty database](bugs/empty-sqlite-reader-gets-sigbus.md) | Read |
| W | A global `core.ignoreCase` hides a rename | [Fixed](bugs/global-ignore-case-hides-rename.md) | Read |
| W | A proxy's 404 has no XML body | [Fixed](bugs/proxy-404-is-not-an-outage.md) | Read |
| W | A build is stale after a restore | [Fixed](bugs/restore-stale-build.md) for ordinary trees; the README lists what remains | Read |
| W | A child of a killed `run` writes into the next job | [Fixed](bugs/killed-run-child-writes-into-next-job.md) | Read |
| W | A lost `NAME@SEQUENCE` gets other contents | [Fixed](bugs/known-recover-loses-checkpoint.md), except for [`NAME@0`](bugs/sequence-zero-missing-after-recovery.md) | Read |
| W | A checkpoint saves a lock that the policy does not know | No bug: the file was in the mount, and git names it. One of git's own [was missed](bugs/submodule-lock-is-saved.md), and is fixed | Read |
| W | A rename that fails with `ENOTEMPTY` changes a directory's mtime, and the checkpoint lacks that | Not reproduced: the mtime changed, and the next checkpoint had it. At worst a checkpoint has the mtime from before a call that failed | Run |
| W | `st_ino` exceeds 2^53, or changes after a restart; `st_nlink`, `getxattr`, `EXDEV`; a rare `ESTALE` | No bug of Tine's: they come from overlayfs, and all but the last are listed as [differences](../docs/compatibility.md#in-a-mount). 3,000 files of one directory kept distinct numbers as doubles | Run for 2^53 |
| W | A restore on a host whose clock is ahead leaves future mtimes | No bug. Any file that such a host writes has them, and they cause only a rebuild | Read |
| W | `df` and a large `fallocate`; a fork's `no_space` on an empty disk | The first two are [a known issue](bugs/headroom-limits-df-and-fallocate.md). The last has not recurred in [the storms](store-runs.md) | Read |
| W | `status` counts reads for another mount | No bug in any data. The manual says how the counts are attributed | Read |
| W | A host of 0.1.0 joins after staging has begun; a restore is in flight during its upgrade | No wrong bytes: the first gives an error, and the second one more file. The upgrade's steps exclude the first and name the second | Read |
| W | A file stays immutable after a power loss in a seal | [Known issue](bugs/power-loss-in-seal-leaves-immutable-file.md). Writes fail with `EPERM` until the next switch; nothing is lost | Run, on a layer alone with a paused thread |
| W | One random restore had another digest; one fenced publication gave a store error; a mapped file took writes after an exec | No bug known. Each had a fitting cause fixed in 0.2.0; no new attempt was made | Read |
| S | A removed host joins again; an expired certificate keeps its connection | Fixed: [the first](bugs/removed-host-joins-again.md), [the second](bugs/invalid-certificate-keeps-connection.md) | Read |
| S | A token in `.git/config` is saved despite `--exclude` | No bug. `/.git/config` is rejected, and `.*` and `config` save the file, as the manual says: a wildcard that matched `.git` would drop commits. The page on security now says so too | Run |
| S | `..` in the lower FUSE mount leads to another snapshot | No bug. Only root can enter that mount. AppArmor and SELinux remain untested | Run |
| P | Writes go on past the grace window while the whole daemon is dead or paused | [Fixed](bugs/stopped-daemon-writes-past-grace.md) by the watchdog | Read |
| P | Stores through a mapping go on in a read-only mount, also after `mprotect` | [Fixed](bugs/mapping-writes-past-grace.md). After `mprotect` in a fenced mount the store got `SIGBUS` | Run |
| P | The switch is late in a large layer, on a stalled disk or on an overloaded machine | It now [begins by an estimate](../docs/design/layers.md#when-the-switch-begins), and [one cause](bugs/open-writers-wait-for-proc-scan.md) of late writes is fixed. Without BPF a stalled kernel remains a limit; the README lists the known issues | Read |
| P | The gate admits an open that it cannot decode | No bug of its own. The walk flags that file too, which stops its descriptor, and the estimate covers the walk | Read |
| P | A clone fences its stalled original | No bug: one of two equal hosts must lose, and its mounts can be rescued. [Its pins](bugs/clone-releases-pins-of-original.md) are fixed; see also [its trimmed bases](bugs/clone-releases-trimmed-base.md) | Read |
| P | In a store outage a large checkpoint fails, a staged one cannot be mounted, and an uncached node or `status` waits | No bug. These are rejections and bounded waits, and the changes stay. [Rewrites](bugs/rewrite-defeats-staging.md) and [hard links](bugs/hard-link-checkpoint-needs-store.md) had caused needless ones | Read |
| P | A dead host keeps its pins and its `--rm` workspace; a versioned bucket; orphans after two recoveries | No loss. The host may return with unsaved changes, and `TineLapsedHostsHoldMounts` reports it. The others keep garbage | Read |
| P | The daemon dies between the fork of `run --rm` and its record | [Fixed](bugs/crashed-fork-keeps-owned-workspace.md). A restart during a `run` can still leave the empty directory of its job path | Read |
| P | The request log runs out on a full disk; a layer reaches `max_layer_inodes` | No bug. Both reject with the cause, and keep the changes. Discards and unmounts have a reserve of their own | Read |
| H | A staged pack has used all 32 flush numbers | [Fixed](bugs/read-outage-exhausts-flush-numbers.md) | Read |
| H | `remove-server` fails after the retirement, or counts a dead voter | The second is [fixed](bugs/remove-server-counts-dead-voter.md). The first is no bug: its error says to repeat the removal, and staging only gets stricter | Read |
| H | Three servers need all three for a restart; a split vote or a spinning worker pauses for seconds; a command of many MiB | No bug. The first is the price of tolerating an old disk, and no command is that large | Read |
| H | A worker dies before Linux 6.9, during a resend, or inside its own mount together with its supervisor | [Limits of the kernel](../docs/design/kernels.md#a-dead-worker-before-linux-69), with errors and no wrong data. A [crashed daemon](bugs/reads-fail-after-daemon-restart.md) no longer ends its mounts. Whether systemd waits for such a worker is untested | Read |
| H | A paused writer gets `EINTR` | [Fixed](bugs/pause-truncates-dd-output.md): a pause stops no process | Read |
| H | A control socket inside its mount, or a plain HTTP client, meets a restart | No bug. The call fails or has no reply, and its request id makes a repetition safe. [A leak](bugs/rejected-unmount-leaks-control-socket.md) is fixed | Read |
| H | Large checkpoints wait for the memory budget; a capture's copy is outside it | No bug. The wait ends with the store's outage or the timeout, and the copy is at most 8 MiB for each mount | Read |
| H | A guest with two processors locks up | Not settled; see [the tests](loosened-tests.md) | Read |
| P | A small checkpoint just after a lapse is not staged; a mount flips between `writable` and `read_only` | Fixed: [the first](bugs/first-checkpoint-after-lapse-not-staged.md), [the second](bugs/late-renewal-flips-access.md) | Read |
| H | A new host's first import fails on a slow store | [Fixed](bugs/first-import-fails-on-slow-store.md) | Read |
| H, P | Failures, elections and slow forks under overload: 600 hosts, 1,000 lapsed ones, a backlog of 20,000, servers with one core, the design target; Amazon S3 | Not settled. None of those runs lost data, and [smaller ones](store-runs.md) had no error. This version has run neither on 600 hosts nor on Amazon S3 | Read |
