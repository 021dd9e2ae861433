# A checkpoint that was repeated after its mount's discard could be `not_found`, and still commit

**Found** by two model testers, by reading. It was not shown on running processes.

**Cause.** With the mount gone, the repetition only looked up its request id. A delayed `Publish` of the first try can commit until the host has started its next session.

**Fix.** If the lookup finds nothing, the call waits for that session, and looks again.

**Test.** `TestRepeatedCheckpointIsNotFoundOnlyOnceNoEarlierTryCanCommit`.
