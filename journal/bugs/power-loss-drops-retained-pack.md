# A recovery lost checkpoints whose host had lost power seconds after writing them

**Found** by a model's run of recoveries under load with host crashes: 12 acknowledged checkpoints were rolled back, all written 5 to 8 s before their host lost power.

**What is promised.** A staged checkpoint is durable because several servers have its pack, so a host's power loss alone loses nothing. `cluster recover` keeps one server, which lacks the packs of the last 4 to 20 s that it was not sent.
The guarantees allow that loss, but the runbook said that the hosts supply those packs, and a host that had rebooted could not.

**Cause.** The [retained copy](cache-drops-staged-pack.md) was synced at its second poll, after 5 to 10 s. That is later than a healthy server fetches the pack, so the sync covered almost none of the window for which the copy exists.
It also followed the poll's query, which takes up to 10 s while the servers are down, as they are before a recovery.

With real processes, a shutdown of the host's ext4 one second after a staged checkpoint left a copy of 0 bytes, and the recovery rolled the head back. With the fix the head survived in 3 of 3 runs.

**Fix.** A goroutine apart from the polls syncs each copy as soon as it is written, and at a worker's start those of its predecessor. A round syncs up to 16 files at once, so they share a journal commit, and the next starts 100 ms after it at the earliest.

**Rejected.** A sync before the reply would close the window, but adds a flush to each small checkpoint, for the case that most servers' disks and the host's power are lost together.
Writing copies to a disk with under 256 MiB free would take the space that layers and records need, and a full disk would still reject them.

**Cost.** Each staged pack is now written to the device, where most were deleted from the page cache before. A host makes at most ten rounds a second, each with one `fsync` for each new copy and two for directories. Its effect on the latency of checkpoints was not measured: at a load of 200 to 400, the median of unstaged ones alone varied from 119 to 240 ms.

**What remains.** A power loss before the sync ends, and a restart of the worker while the disk is nearly full. The runbook names both.

**Test.** `TestRetainedPackIsSyncedWithoutWaitingForAPoll`, in virtual time. The experiment with the power loss is not in the suite, because nothing but a delay can wait for the sync.
