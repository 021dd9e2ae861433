# A backup keeps no pack alive, so its head can be corrupt when it is restored

A model tester took a backup, saved once more under `--keep-last 1`, collected and restored. The workspace then had no readable checkpoint.

**Cause.** The collector knew only the current catalog.

**Fix.** A backup commits its beginning and its end. A dead pack that was registered before the last end, or any while a backup runs, is deferred: its row
moves to a table of its own, and its object stays until a backup that began later is complete. Packs that no backup has seen are deleted at once, as before,
and so is garbage that precedes the newest backup. A failed backup releases nothing, since its manifest may exist. A restored catalog takes a backup before it
first collects, because the newest one may be of the lost history. `spec/backup.pml` checks these rules.

**Rejected.** A list or Bloom filter of packs beside each backup needs no catalog change, but leaves the deletion to the search for orphans, which covers
600,000 keys an hour and could fall behind for good.

**Cost.** The store keeps up to one backup interval of garbage longer. `tine delete; tine gc` no longer frees at once what the newest backup has;
`tine cluster backup` releases it. Older backups still keep nothing.

**Tests.** `TestNewestBackupKeepsItsPacks` and the next three in `internal/gc/deferred_test.go`. The tester's reproduction passes.
