# `cluster status` said that the backup was up to date while a restore would lose old checkpoints.

A model tester left 150 KB free in the store, and saved a checkpoint of 200 KB. Its pack stayed staged, while the small segments of the log reached the store.
After 30 s the lag was 0, and a restore lost the checkpoint. The backlog after an outage showed the same.

**Cause.** The status and the gauge had only the lag of the log, which has the commands and not the packs.

**Fix.** Both report the greater of that lag and the age of the oldest staged pack. So `TineBackupBehind` now also fires if packs stay staged for over 10 s during two minutes.
Each status and each scrape of the leader reads one more row.

**Test.** `gc.TestBackupLagCoversAStagedPack`, which got 0 without the fix.
