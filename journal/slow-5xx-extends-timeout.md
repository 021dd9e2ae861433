# Slow 5xx replies keep a checkpoint going for up to two replies longer than its timeout.

This is what remains of [a model tester's find](slow-5xx-outlasts-timeout.md). With a 503 after 8 s for each PUT, `--timeout 20s` ends after 32 s. Nothing is lost, but the mount's other operations wait.

**Cause.** The bytes of each try count as progress. The limit on retries starts at the first failure, and is checked only when a try ends.

**Open.** The limit cannot start with the upload, which may rightly wait in the store's queue. It would have to start when the first failed PUT left that queue, which the uploader does not learn. That was not tried.
The tester's reproduction passes, since it allows the 32 s.

**Test.** `checkpoint.TestSlowFailuresEndACallWithinItsTimeout` is marked as expected to fail.
