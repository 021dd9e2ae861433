# In a read-only mount, stores succeeded through a mapping of any file with the name of a database's lock table.

The manual listed it as a limit, and a model developer checked it against the promises. It breaks the one that writes continue only within the grace window, with the BPF deadline too.

**Cause.** [The switch spares those mappings](mapping-writes-past-grace.md) on purpose. It knew lock tables by name (`*-shm`, `*-lock`, `lock.mdb`, `__db.N`), so any mapped file with such a name was spared.
The stores stay local. A checkpoint has them only under a valid lease, and never has an unlinked file.

**Attempt.** A build that flags these files like any other passed the test below. In it, a Python process that had committed a row to SQLite in WAL mode died of `SIGBUS` at its first `select` after the window.
The unchanged build returned the row. A reader stores its position in the lock table, and the kernel cannot tell that store from a writer's.
So this promise and the one that mounts keep serving reads exclude each other here, and the reads were kept. An unlinked mapping is a process's scratch memory, so by reasoning the same holds for it.

`TestDatabaseReaderOutlastsTheGraceWindow` at first passed with that build too, because a `select` before the outage had stored the reader's position.
Its first read of a table now follows the window, and with such a build it failed in five of five runs.

**Fix.** Only files that hold no data of the workspace are spared: unlinked ones, and those that have both the name and the header of SQLite's WAL index or LMDB's lock file.
Each library initializes its table again when no other process has it open, so a late store changes nothing that a later mount reads from the database. A WAL index of 32 KiB
whose header is still zero counts too, since its first connection is filling it. Berkeley DB's `__db.N` can hold dirty pages, so there the deadline wins and readers get `SIGBUS`.

A checkpoint still has the lock table's bytes, late stores included. Both ways to keep them out give a wrong result in plain use:

| Option | Result |
|---|---|
| Never save a lock table | Tried on a read-only tmpfs: with `db-wal` and without `db-shm`, `sqlite3` fails with "unable to open database file". So a read-only mount of such a checkpoint could not read the database |
| Save it as an empty file | That same test read its row. By reasoning, a lock table that is committed to git, or that a restore brings back, would differ in the next checkpoint |
| Empty it only while it is open | By reasoning, a rescue after the job's end has the bytes all the same, and an unmount after a checkpoint and a kill of the job would find an unsaved change |

Because nothing reads those bytes again, a capture does not freeze the volume for a lock table's pending page faults (`layer.TestMappedLockTableNeedsNoFreeze`). It would otherwise do so at every checkpoint of a job that uses SQLite's WAL.

**Tests.** `layer.TestOnlyRealLockTablesTakeStoresInAReadOnlyLayer`, `layer.TestStoreToAnUnlinkedFileChangesNoCapture`, `TestStoresOfADatabaseReaderInAFencedMountChangeNoRescuedRow` and `TestDatabaseReaderOutlastsTheGraceWindow`.
