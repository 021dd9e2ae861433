# A DELETE of the lost catalog that arrives after the audit corrupts checkpoints that were built after the restore

A model tester held one of the collector's requests in a proxy, restored the newest backup, forked a head that the audit had passed, and then let the
request through.

**Cause.** A delayed DELETE is harmless only because garbage stays garbage. A restore makes it live again.

**Fix.** [No DELETE is sent for a pack of the newest backup](known-restored-backup-is-corrupt.md). The tester's script now stops because it waits for
that request in vain.

**Open** for an older backup, and for a recovery from a server that lagged. One idea was worked through: record each batch in the store before its DELETE, and
let the audit treat the packs of unfinished batches as lost. But most such requests never arrive, so it would declare readable checkpoints corrupt for good,
at the moment when they matter most, and the packs cannot be copied since their keys are part of the trees.

**Tests.** `TestNewestBackupKeepsItsPacks`; `TestLateDeleteAfterTheRestoreOfAnOlderBackup` is expected to fail.
