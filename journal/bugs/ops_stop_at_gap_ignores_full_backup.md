# `restore --stop-at-gap` chose a state older than an intact full backup.

A model tester noted it as a lead. With a segment missing before a `tine cluster backup`, the restore lost the changes between the gap and that backup.

**Cause.** The choice between the log and the newest backup compares the last segment's index, which says nothing of a gap.

**Fix.** Without `--backup`, the restore first reads the log up to its gap, and takes the newest full backup of the same catalog if that is beyond it. Its warning names both.
The log is then read twice, but only with `--stop-at-gap` and a full backup that is newer than the base. An incremental backup is no candidate, since it needs the same segments.

**Test.** `gc.TestStopAtGapRestoresTheNewestIntactState`, which restored one workspace of two without the fix.
