# After a restore of the catalog, a host with a full disk started no session, and so could neither rescue nor drain

A model tester filled a host's disk and restored a backup that showed a staged pack. Since [every restore adds a flush base](late-delete-after-restore.md), any restore would have done it.

**Cause.** A session started only once `host.json` had the new flush bases.

**Fix.** For lack of space the session starts with the bases in memory, and the save is repeated every second. Any other error still keeps the session from starting.

**Cost.** If the daemon restarts in a control outage while its disk is still full, it cannot read a pack that the restored catalog stored under a new key until the service is back.

**Test.** `TestFullDiskDelaysOnlyTheSaveOfFlushBases`.
