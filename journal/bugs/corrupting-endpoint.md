# One endpoint that corrupted its replies made Tine report intact data as lost. Fixed.

A model tester flipped one bit in each 4 KiB that one of three endpoints returned. In three runs, `verify` found "no good copy" of 15 to 27 of 321 objects, 9 of 36 unmounts said that the store had lost data, and 3 of 1,800 cold reads gave `EIO`.
With one flipped bit in a single GET, a restored catalog also copied a pack wrongly, and the copy became its only key.

**Cause.** The reader tried three more times, but each try was a new call to the least busy endpoint. Nothing connected a failed digest to the endpoint that had sent the bytes.
The read-back, the backups, the search for a staged pack and the copy of a pack did not even try again.

| Option | Verdict |
|---|---|
| More rereads | Only lowers the odds, and a bad endpoint that replies quickly is the least busy one |
| A reread takes the majority of the endpoints | Needs no digest. It fails with two endpoints, and with three of which one is down |
| Pass the verification down to the S3 client | A frame can span two stripes, and two caches lie between. The client never sees the range that has a digest |
| Rounds: the caller verifies, and the client keeps each round on one endpoint that has not been asked | Chosen. `store.FindGoodCopy` is the one loop, and the caches between only pass the context on |

The majority survives as `store.GetConfirmed`, for bytes that have no checksum.

**When is an object corrupt?** "Every endpoint failed" is not enough: a single endpoint that flips random bits fails every time too. Stored corruption is reproducible, so two rounds must have read the same wrong bytes. Otherwise the result is `unavailable`.

**A wrong first step.** A round that had one endpoint left accepted its "not found". With a corrupting node beside one on an empty disk that would have been a loss again, and a restore would have skipped a pack's copy. A miss still needs two endpoints.

**Avoidance** lasts 10 minutes, and the ordinary probe does not end it: that probe reads a missing key, which a corrupting endpoint answers correctly.
The first read of a job comes through caches and peers, so its source is unknown. An endpoint is blamed only when a reread reaches it, which takes a few corrupt reads.

**Listings** have no checksum either. A changed key is harmless to the collector, which asks the catalog. But it could hide the newest backup or a pending deletion from a restore, and one changed digit in the name of a restore's record would have stopped the servers as superseded.
Those listings now need two equal pages. Rounds were not used, because they blame an endpoint for a difference that a concurrent write can cause.

**What remains.** The listing that prunes old backups is not confirmed, so a changed name can remove one backup early. One endpoint that changes the same bytes in every reply looks like a corrupt object if it is the only one.

**Tests.** `TestCorruptingEndpointCausesNoErrorAndIsReported`, and `internal/store/s3/corruption_test.go`.
