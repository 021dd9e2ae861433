# One device node makes the rescue of a mount with a lost base impossible

A model tester restored a catalog from before a fork that held a device node. Checkpoints had skipped the node with a warning. `rescue` told the
user to remove or exclude it, and a fenced mount allows neither.

**Cause.** Without its base, a rescue scanned the mount with the import's scanner, whose rules are not a checkpoint's.

**Fix.** Every rescue now starts from the capture that a checkpoint uses. `snapshot.Flattener` adds the base's unchanged entries to it, so the result
needs none of the base's packs. Teaching the scanner about devices was the obvious patch, but it would have left
[excluded files](rescue-drops-tracked-excluded-files.md), stored mtimes and warnings to be taught one by one. The scan also needed an attached overlay,
which a layer that is kept after its unmount does not have.

**Cost.** None measured. The base is read from the cache directly, not through FUSE.

**Test.** `TestRescueWithoutItsBaseEqualsTheCheckpoint` compares digests. The tester's reproduction passes.
