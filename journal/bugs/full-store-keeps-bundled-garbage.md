# A full store keeps the garbage in its bundles

**Found** by a model tester. Release 0.3.0 had no bundles, and freed the space by itself.

**How it showed.** 24 jobs filled a MinIO of 64 MiB, and every second workspace was deleted. Each `tine gc` failed with `compact ...: HTTP 507`, and 668 KiB were free after the whole runbook, which had deleted every backup.

**Cause.** A compaction writes the live part of an object before it deletes that. Nothing kept room for this write. Eight compactions and the staged packs competed for what became free, and the first failure ended the cycle's compactions.

**Fix.** The scheduled cycles keep a reserve of twice the largest object. After a compaction has met a full store, the leader pauses the writes of staged packs, deletes the reserve, and compacts one object at a time,
fewest live bytes first, deleting each before the next. It restores the reserve before the staged packs continue. The backups' reserve could not serve, since the first record of a deletion releases it, long before a compaction is due.

**What failed.** The first version paused for one cycle only, and left 24 KiB free. MinIO had moved the reserve and the compacted objects to its trash, which it empties up to 5 minutes later, and by then staged packs could take the space.
So the pause now outlasts a cycle that ends in a full store. MinIO also answers with status 500, not 507, when concurrent PUTs fill its disk, so the collector looks at that error's text.

With the directory store one `tine gc` now frees 20 MiB. With MinIO, 24 MiB were free after 280 s, when it emptied its trash, and a backup succeeded.

**A regression.** A model reviewer saw that one 507 could pause the flushes for minutes on a store that had room again. The pause lasted through a page of up to 1,024 serial compactions.
It ended only in a cycle, so the default schedule left it for up to 2 minutes, and a suspension for 12. Now it begins only after a serial compaction has failed too, and ends once the reserve fits again.
The leader repeats the cycle by itself, after 1 s at first, and ends the pause if that cycle cannot run. A probe would be simpler, but on MinIO it would take the freed space that the compaction waits for.
After a store was full for 0.6 s, checkpoints had stayed staged for about 2 minutes. Now they are stored at the first sample, after 10 s, also if collection is suspended. MinIO was not tried again.

**Cost.** 1 to 32 MiB of the store, and one listing in each scheduled cycle. After a full store is enlarged, staged packs wait for the next try: about as long as it was full, and at most a minute, or until a running cycle ends.

**Limits.** The hosts' own PUTs and the backups are not paused, so they can still take the reserve's space. A new leader does not continue the pause. With the schedule off there is no reserve.

**Tests.** `TestFullStoreCompactsWithItsReserve`, `TestStagedPacksWaitForTheCompactionsOfAStoreThatFreesSpaceLate`, `TestFlushPauseEndsWithoutAScheduledCycle`, `TestFlushPauseEndsBeforeTheLastCompaction`.
