# The S3 client: hedging, and Garage's 40 ms

The timeouts and probes here were later replaced: see [s3-requests-and-credentials.md](s3-requests-and-credentials.md).

All figures are from three Garage 2.2 nodes with fsync on, on one disk of a 32-core VM that other work loaded.

Prototype figures: a 4 KiB PUT took 64 ms, and 48 ms even without fsync, for no known reason. A paused node cost 2 s per
request on Garage and 22–31 s on MinIO. Garage on SQLite lost 3 of 200 objects in a power loss, and on LMDB none.

## A hedged PUT lost acknowledged data

The first client (8dc71f6) hedged PUTs as it did GETs: send a second to another endpoint, take the first success, cancel the
loser. Both carry the same bytes, so it seemed harmless. The test that wipes a node then failed in 2 of about 17 runs, with
"key not found" for an object that had just been acknowledged.

The first guess was the wiped node, but it was down at the time. Garage's source explains it. Completing a version of an object
discards the older versions. A PUT whose connection closes marks its own version aborted, and in a merge "aborted" beats
"complete". A PUT that is cancelled during its last quorum write therefore removes the winner, and then itself.

| 800 keys, each PUT twice, one PUT cancelled after 0–100 ms | Objects lost |
|---|---|
| The first succeeds, the second is cancelled | 54 |
| The first is cancelled, the second succeeds | 0 |

| Option | Verdict |
|---|---|
| Race, and let the loser finish | The process may be killed while it runs, after the checkpoint is acknowledged |
| Hedge under a second key | Locators name one key, so every read, listing and deletion would need both |
| `Expect: 100-continue`, and the body to one endpoint | A round trip on every PUT, and no help once the body is sent |
| Cancel, wait, and only then send again | Chosen (19ffe4a) |

Giving up an attempt wastes its work, so it needs better evidence than lateness. After 100 ms of silence the client probes the
endpoint, and it moves on only if nothing at all has come back for 500 ms. The cost is that a slow PUT on a live node
is not hedged.

The probe was a GET at first, and the test that pauses a node failed once in 50 runs under load. A GET needs a quorum, so it
stalled on the live nodes too, and the client kept abandoning PUTs that would have finished. HeadBucket is answered by one node.

One window remains: a cancelled PUT that the network delays past its retry, and that Garage then interrupts in its last step.
A client cannot close it without a new key, which is what [uploads-in-doubt.md](uploads-in-doubt.md) does.

## The 40 ms

It is Nagle's algorithm meeting delayed ACKs, in two places. The client can fix one, by setting `TCP_QUICKACK` before each read.
The other is between Garage's nodes; a `quickack` route in a private network namespace isolates it. p50 / p90 in ms, with 60
serial requests, as the median of three alternating runs:

| | Neither | Client alone | Route alone | Both |
|---|---|---|---|---|
| GET 16 KiB | 44 / 88 | 12 / 55 | 10 / 15 | 10 / 13 |
| GET 256 KiB | 13 / 55 | 11 / 53 | 10 / 13 | 9 / 12 |
| PUT 2 KiB | 41 / 90 | 14 / 83 | 10 / 14 | 10 / 14 |
| PUT 16 KiB | 67 / 105 | 67 / 109 | 31 / 39 | 34 / 46 |

The client's option takes 32 ms from a small GET, the request of a storm. It does nothing for a PUT, whose response has no body:
the 2 KiB median jumps between 11 and 46 ms from run to run. So the client cannot avoid the PUT's delay, and docs/design/stores.md gives
operators the route. `dev up` does not change the machine's routes.

## Other findings

| Finding | Consequence |
|---|---|
| A wiped node answers "no such key" for the access key, then "no such bucket", for 10–70 s. Launching a table repair did not shorten that | A refusal needs a second endpoint's agreement |
| A `start-after` that sorts before the prefix lists nothing | The client drops it |
| A 512-byte key gets 503 | Keys are limited to 400 bytes |
| minio-go's iterators end without an error when their context does | The client checks the context after each |
| With one node paused, the worst of 40 GETs was 259, 645 and 4,014 ms in three runs, and the worst PUT 199 ms | 4 s is twice `rpc_timeout_msec`, so the live nodes probably wait for the paused one. No choice of endpoint would help |
| `block_size` of 256 KiB: a 16 KiB GET fell from 9.0 to 6.3 ms, and an 8 MiB PUT rose from 137 to 250 ms | The default of 1 MiB stays, since peers absorb most reads |
| With 24 clusters syncing to one disk at a load average of 100, Garage missed its own 2 s RPC timeout, and calls failed after 10 s | The conformance suite uses a 2-minute timeout. The fault tests keep the default, and passed in that run |
| Serial GETs cost the client about 1.5 ms of CPU each, of which 0.2 ms builds and signs the request | A custom signer would gain little |
