# After the host renames a database, a job's WAL lands without its database

A model tester found this gap in [the fix for companions](write-back-pairs-foreign-wal.md). A job left a SQLite database open while the host renamed it. The job's database became a conflict path, and its `-wal` got its own name, unlisted.
Once the host had renamed its database back, SQLite applied that WAL, and 1 of 100 rows was left.

**Cause.** A copy whose original still exists under another name may have been renamed by the job or by the host. The write-back knows which only at its end, so it predicted no conflict for the group.

**Fix.** A new file whose name extends such a copy's now shares its fate: both get conflict names, and both are renamed to their paths if the job did the rename.
Diverting every later file of the group was the tester's suggestion. But in a job's rotation of a log, the later file is the one whose rewrite shows that the job did the rename.

Test: the cases "renamed by the host", "renamed by the job" and "rotated by the job" of `TestCompanionsOfAConflictingFileDoNotReachTheirPaths`. The first fails without the fix.
