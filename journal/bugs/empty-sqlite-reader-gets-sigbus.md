# A read-only SQLite connection with a mapping died of `SIGBUS` if the snapshot's database was an empty file.

A model tester let another process create the first table.

**Cause.** An empty file has no header, so it was not copied up, and the reader mapped the empty lower file.

**Fix.** An empty file is marked as a database if its name is a usual one for SQLite. Marking every empty file would cost a copy-up, with its sync, for each `__init__.py`.

**Left.** An empty database under another name, or one that an earlier release saved, is like [any other file](read-only-mapping-keeps-old-bytes.md).

Test: `TestReaderOfAnEmptyDatabaseSeesItsFirstCommit`. The tester's reproduction passes.
