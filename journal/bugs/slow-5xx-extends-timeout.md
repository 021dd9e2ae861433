# Slow 5xx replies kept a checkpoint going for up to two replies longer than its timeout.

This is what remained of [a model tester's find](slow-5xx-outlasts-timeout.md). With a 503 after 8 s for each PUT, `--timeout 20s` ended after 32 s.
Reading the code showed a longer case: the S3 client repeats a PUT that gets `SlowDown` for five minutes, within one upload.

**Cause.** The bytes of each try count as progress. The limit on retries began when the first try had failed, and was checked only when an upload ended.

**Fix.** The limit on requests and the S3 client now report each step of a request to its upload. The timeout counts from the last bytes of the first attempt that failed, until the store serves a request of that publication.
Once it has passed, the next failure ends the upload, and so does a tenth of the timeout in which the attempt moves no byte.

**A failed attempt.** The first version counted the time that a retry waits in the host's queue. In [the simulated burst](confirmation-load.md) on the smallest store, 2 of 5,000 checkpoints then failed:
each had one abandoned PUT, and its retry waited for over a minute. That wait no longer counts if the store serves other PUTs meanwhile. Otherwise it does, or the packs of one checkpoint would excuse each other.

**Cost.** A store that throttles every attempt of a checkpoint now fails it at its timeout, instead of after five minutes.

**Tests.** `checkpoint.TestSlowFailuresEndACallWithinItsTimeout` was expected to fail. `TestFailingRepliesEndAnUploadAtItsTimeout` uses the real S3 client.
`TestOneFailureDoesNotEndAnUploadOnASlowLink` and `TestWaitInAQueueThatIsServedIsNoTimeOfFailure` guard the uploads that must continue. The tester's reproduction now ends after 20.3 s.
