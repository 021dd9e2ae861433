# After a recovery, the search for lost packs never ended. Fixed.

A model tester staged 200 packs, recovered the cluster from a server that had none of them, and gave MinIO a latency of 25 ms. After 120 s and 87,000 store reads all 200 were still staged, so no head was rolled back and none could be mounted.

**Causes.** Proving that the store lacks a bundled pack took about 135 requests: 32 numbers of the bundle and 32 of the pack, for each of two bases.
Every server's fetcher made that search in each pass, and the leader's flusher made it twice. A server got about 300 requests a second, and ran up to 128 searches at once.
Each thus needed about a minute, had a timeout of 20 s, and started again from its first key.

| Change | Effect, by count |
|---|---|
| The timeout counts from the search's last served request | A search ends at any number of packs |
| Only the leader's flusher reads the store for a pack from before the recovery. Followers fetch the copy that it keeps | One search in a pass instead of five |
| While the pack's host has its 15 s to stage it again, a pass requests only the likely keys | 5 requests instead of 135. A restored backup's packs are nearly all under those keys |
| The newest base is skipped unless the catalog has taken a number from it | 70 requests instead of 135 |

With all four, the same script found every pack resolved between 21 and 31 s after the start, of which 15 s are the host's, with 25,000 reads. That is one run on a loaded machine. The changes were not timed one by one.

**Not chosen.** One listing would replace the 70 requests, but a listing may omit an object, and a false loss rolls a head back for good.
The packs of one bundle could share its 32 misses. That halves the rest, but a hanging object would then block all of their searches.

**Limit.** The time still grows with the number of lost packs. While a member is down and not retired, each pass requests every key, for at most 3 s a pack.
