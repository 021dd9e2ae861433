# Stores through a shared mapping went on after the grace window and in a fenced mount.

The manual listed it as a limit. A model tester showed that the next checkpoint published such a store.

**Cause.** The read-only switch spared every mapped file, to avoid `SIGBUS`.

**Options.** Holding the storing thread would be kinder. fanotify has no event for a write fault. A freeze holds one, but holds every other call on the volume too, including the switch.
ptrace cannot stop a thread at only its stores. That leaves the fault.

**Fix.** A mapped file gets the immutable flag like any other. ext4 tests it at the first store to a clean page, so the file is written back once more after the flag is set.

Readers of SQLite in WAL mode, of LMDB and of Berkeley DB store to a mapped lock table, and would have died. Those files, known by name, keep the earlier treatment, and so do unlinked files.
The libraries rebuild the former, and no checkpoint has the latter.

**Cost.** A job that stores to a mapped file while its mount is read-only dies of `SIGBUS`, where it used to outlast the outage.

Tests: `TestReadOnlySwitchStopsStoresThroughMappings`, `TestGraceDeadlineStopsWritesToUnlinkedAndMappedFiles`, and `TestDatabaseReaderOutlastsTheGraceWindow` for the readers. The tester's reproduction passes.
