# S3's 307 and 409 were not retried, and made a host reject its store.

A model tester injected `TemporaryRedirect` and `OperationAborted` before MinIO. One such reply failed a checkpoint as `failed_precondition`. If the marker's read got
one too, the host rejected its store and took no fork for a few seconds.

**Cause.** Every 3xx and 4xx that was not listed as transient meant a wrong bucket.

**Fix.** The default is reversed: a short list of codes means a wrong bucket, and any other code is `unavailable` and retried. A misconfiguration with an unlisted code now
takes 8 s to fail, with the store's message. The classes were compared with Amazon's list of errors and the error tables in the sources of MinIO and Garage.
Garage answers every malformed request with `InvalidRequest`, so that code proves nothing. MinIO's `SlowDownRead` means a missing quorum, so it stays a 5xx and is no throttling.
Amazon S3 itself was not run.

**Tests.** `s3.TestPutIsRepeatedAfterATransientRejection` and `TestReplyThatIsNoDefiniteResultOfS3IsAnOutage`. The tester's reproduction passes.
