# In a read-only mount, stores through a mapping of a database's lock table or of an unlinked file still succeed.

The manual listed it as a limit, and a model developer checked it against the promises. It breaks the one that writes continue only within the grace window, with the BPF deadline too.

**Cause.** [The switch spares those mappings](mapping-writes-past-grace.md) on purpose. It knows lock tables by name (`*-shm`, `*-lock`, `lock.mdb`, `__db.N`), so any mapped file with such a name is spared.
The stores stay local. A checkpoint has them only under a valid lease, and never has an unlinked file.

**Attempt.** A build that flags these files like any other passed the test below. In it, a Python process that had committed a row to SQLite in WAL mode died of `SIGBUS` at its first `select` after the window.
The unchanged build returned the row. A reader stores its position in the lock table, and the kernel cannot tell that store from a writer's.
So this promise and the one that mounts keep serving reads exclude each other here, and the reads were kept. An unlinked mapping is a process's scratch memory, so by reasoning the same holds for it.

`TestDatabaseReaderOutlastsTheGraceWindow` at first passed with that build too, because a `select` before the outage had stored the reader's position.
Its first read of a table now follows the window, and with such a build it failed in five of five runs.

**Test.** `layer.TestReadOnlySwitchStopsStoresToSharedMemory` is expected to fail.
