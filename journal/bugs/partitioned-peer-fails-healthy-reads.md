# One host's partition gave `EIO` on healthy hosts, with a healthy store

Found by a model tester. One of two hosts could accept connections and open none. On the other, 18 of 50 cold reads gave `EIO`, and the slowest took 52 s. Hosts that lose only their route to the store had the same effect.

**Cause.** The partitioned owner accepted each request, replied to pings, and reported the store's timeout after 25 s. The reader took any late failure for an outage, and never tried the store.

**Fix.** A peer cannot tell an outage from its own partition, so the host that waits decides, with a probe of the store's marker.

1. A host to which the store has served nothing for 2 s sets a bit in each reply. If the waiting host's probe took under a quarter of that stall, it also asks the next owner or loader. Requests still meet at one loader.
2. After a peer's late failure, the reader reads the store unless its own probe has failed or hangs. The probe began during the wait, so an outage fails no later than before.
3. For a hang that nobody reports, a reader reads the store after 15 s.

The request still goes to the stalled host first. That costs one round trip, and needs no state for its recovery. All 50 reads now succeed, the slowest in 2.5 s (3 of 3 runs).
A link with 2,048 accepted requests also takes one more ping now, without which a peer that then stopped was never noticed.

**The first version stampeded a slow store.** It gave a stall that many owners share 10 s, and had no limit on the reads of step 3. The figures are from the simulator: 30 hosts, 300 jobs and a cold snapshot of 424 MB.
Its store reports no progress before a request ends, which is the worst case.

| Store | Before: p99, bytes read | First version | Final |
|---|---|---|---|
| 205 MB/s | 2.87 s, 1.009× | 2.88 s, 1.010× | Not repeated: no read waits for 10 s |
| 60 MB/s | 8.5 s, 1.007× | 8.8 s, 1.008× | Likewise |
| 15 MB/s | 30.4 s, 1.011×, 178 GETs | 82 s, 2.6×, 2,176 GETs, and a failed run | 31.8 s, 1.018×, 267 GETs |

A store that is out of bandwidth replies to a probe at once, so a fast probe proves little. Now a stall that more than a fifth of the owners share counts only after 24 s, and a host makes the reads of step 3 one at a time, with a pause of ten times their duration.
Each figure is one run, and the GETs omit the probes. With byte progress, as the S3 client reports it, the last row is 30.8 s and 1.019×.
One case stayed bad until [a later fix](late-packs-fail-jobs.md): a store that replies to probes, and sends no byte of a pack for over 20 s. The extra reads then push loads past their timeout of 25 s. With 10 hosts at 2.5 MB/s, jobs failed in 8 of 10 runs; with byte progress, in none of 14.

With one of 10 hosts partitioned or without the store, the simulated cold storm has a p99 of 3.3 to 3.6 s against 0.6 s, reads 1.07 times the snapshot, and fails no job on a healthy host.

On 10 real daemons of one machine, with one frozen disk, one host that opens no connection and one without the store, 14 cold jobs on the other hosts read 400 files each without an error. The slowest read took 2.2 s (one run).

**Cost.** A timer and a context for each miss, and a bit in the unreleased protocol. While reads are late, a host probes every 5 s and an owner pings the others each second. If many hosts lose the store at once, the first reads take about 25 s.
The jobs of a host that has lost the store itself still wait for its own timeout before the next loader serves them.

**Wrong guess.** The first probe requested a missing key, and so raised `tine_store_errors_total` on healthy hosts.

**Tests.** `TestStalledPeersOnlyDelayReads`, `TestStalledLoaderOfAWholePackIsReplacedByOneHost` and `TestReaderReadsTheStoreIfItsOwnerHangsOrFailsWithoutReportingAStall` fail with the three rules disabled.
`TestOutageFailsReadsAfterOneTimeout` and `TestOverloadedStoreGetsFewExtraReads` bound their cost. The latter's 10 hosts are too few to fail it without the two limits: they then read 1.10× instead of 1.05×.
