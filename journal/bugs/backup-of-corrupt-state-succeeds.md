# A backup of a corrupt state is acknowledged, and cannot be restored

A model tester flipped one bit in a table of the leader's state. `cluster backup` succeeded, and the restored server exited at its start.

**Cause.** An archive copies Pebble's files as bytes, and hashes what it has read. Pebble tests a block only when it needs that block.

**Fix.** Writing an archive tests each table's block checksums after copying it, and before the archive's checksum is written. A mismatch fails the
backup or snapshot and stops the server, so an intact one leads. Reading an archive makes the same test, which covers older backups and snapshots
from older servers.

**Cost.** Each table is read and decompressed once more, on both sides.

**Test.** `TestCorruptTableIsNeitherArchivedNorExtracted`. The tester's reproduction passes.
