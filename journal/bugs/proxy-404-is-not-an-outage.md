# A proxy's plain 404 made a host reject its store, so small checkpoints failed instead of being staged.

A model tester found it: forks and small checkpoints got `failed_precondition`, where a 502 let them succeed.

**Cause.** A 404 without an S3 error document was classed as a missing bucket.

**Fix.** No status without an S3 code is definite, which also covers a proxy's 401, 403, 416 and redirects. A PUT with such a reply is in doubt, since the proxy may have forwarded it.
See also [transient-s3-reply-not-retried.md](transient-s3-reply-not-retried.md).

**Test.** `s3.TestReplyThatIsNoDefiniteResultOfS3IsAnOutage`. The tester's reproduction passes.
