# Running nodes ignored a new secret with the same access key id

**Found** by a model tester, who changed a MinIO user's password and followed the runbook. Every node got `SignatureDoesNotMatch` until its restart.

**Cause.** The process had one signer. The AWS SDK caches its derived key by access key id and date, and does not compare the secret (`aws/signer/internal/v4/cache.go`).

**Fix.** Each secret gets a new signer. It is chosen by the credentials of the request, so a request that holds the old secret cannot fill the new signer's cache.

**Cost.** One mutex for each request, held for a comparison.

**Test.** `TestRequestsAreSignedWithARotatedSecret`. The earlier test of a rotation changed the id, and compared only that.
