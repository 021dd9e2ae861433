# A proxy's empty 200 passed as a PUT, a marker and a confirmation, so new and staged checkpoints were lost.

A model tester found it with a proxy that answered every request with status 200 and no body, as Caddy does for an unmatched site.
Checkpoints of 5 KB and 3 MiB were acknowledged, and the leader "flushed" one that had been safely staged. All three were `corrupt` afterwards.

**Cause.** The S3 client accepted any 2xx with an empty body for a PUT, and an empty body for any range. The marker check and the confirmation
looked only at the error. Beneath that was one assumption: no error means stored.

**Fix.** There are two independent parts.

- A PUT needs status 200, a strong ETag and no body. A ranged GET needs the `Content-Range` that it asked for, shorter only where that header says that the
  object ends. An empty result needs `InvalidRange`, or the ETag of an empty object.
- `Verifier.Put`, through which every pack, flush and backup goes, reads the object back whole, compares it, and reads the marker from the same endpoint.
  See [read-back.md](../read-back.md) for that design and its cost.

**Not chosen.** Comparing the marker's bytes: the runbook lets an operator create it again with any contents. Comparing a PUT's ETag with the MD5: encrypted
buckets give another value.

**Elsewhere.** Listings and batch deletions already need their XML document. `AbortUpload` accepts any 2xx, and the next collection repeats it.
The simulated store sent no ETag and no `InvalidRange` document, and now does.

**Tests.** `TestPackThatTheStoreOnlyAcknowledgesIsNotStored/empty_200`, `s3.TestReplyThatIsNoDefiniteResultOfS3IsAnOutage` and `TestGetNeedsTheRequestedRange`.
The tester's reproduction passes.
