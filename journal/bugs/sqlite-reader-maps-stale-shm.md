# An SQLite reader without write access missed later commits if the snapshot had the database's `-shm` file.

A model tester read such a database through a read-only bind mount.

**Cause.** Only files with a database's header were copied up. The reader mapped the snapshot's WAL index, and kept seeing it.

**Fix.** The watch also covers `NAME-shm` beside each database. A mark in the snapshot would have missed those that are already stored.

Test: `TestReadOnlyMappingOfAWALIndexSeesLaterWrites`. The tester's reproduction passes.
