# A store that replied to probes, and was late with every pack, failed jobs

The model that fixed [reads beside a partitioned peer](partitioned-peer-fails-healthy-reads.md) found this in the simulator, with a store that is out of bandwidth and sends no byte of a reply before it has all of them.

**Cause.** A request failed once the store had served its host nothing for 25 s. The probe, which would have shown that the store is up, waited in the limiter behind that request.

**Fix.** The probe [does not wait](hung-packs-fail-other-reads.md). While the store replies to it, a request fails only after 60 s with no other progress.

| 10 hosts, 2.5 MB/s, 10 runs each | Runs with failed jobs | p99 | Bytes read, in snapshots |
|---|---|---|---|
| Before | 3 | 33 to 74 s | 1.44 to 3.57, median 1.53 |
| After | 0 | 30 to 45 s | 1.39 to 2.06, median 1.58 |

**Cost.** If such a store never sends a pack, reads fail after about 70 s instead of 25 s.

**Tests.** `TestStoreThatRepliesToProbesAndIsLateWithPacksFailsNoRead` and `TestBytesOfAProbeAreNoProgress`.
