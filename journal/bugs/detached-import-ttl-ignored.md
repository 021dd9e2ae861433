# A repeated `import --detached --ttl` kept the first import's expiry

**Found** by a model tester: an import with a TTL of 7 days succeeded, and 5 s later its commit was `not_found`, because an earlier import had asked for 3 s.

**Cause.** An import that found the commit's workspace returned its checkpoint and changed nothing.

**Fix.** Every explicit detached import ends with a `SetOptions` on that workspace's id, which restarts its age. The catalog keeps the longer TTL; a comparison on the host would race with other importers.
If the workspace has expired in between, the import starts again.

**Cost.** One commit for each detached import.

**Test.** `TestDetachedImportKeepsItsCommitForItsTTL`. The tester's reproduction passes.
