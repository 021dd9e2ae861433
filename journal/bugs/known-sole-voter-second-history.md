# A disk from when its server was the only voter serves a second history

A model tester copied a server's directory just after `cluster recover`, and later started that copy while the other servers were down. It acknowledged
an import under a sequence that already had another digest.

**Cause.** A sole voter needed no report to pass the rejoin check. It only listened for one election timeout.

**Fix.** On the server: a sole voter that knows of other servers, as learners or from `servers`, waits for a report from one of them, with no timeout.
A server that joined later reports the newer membership, and the ordinary check takes over. `--start-alone` skips the wait.

On the hosts: each reply carries the leader's generation and command index, and each request the highest that the client has seen. A host keeps that
in `control.json`. A confirmed leader that is behind in the same generation has lost commands, and stops serving everyone. Rejecting only the one call
was the first idea, but the leader's own periodic commands would soon carry its index past the host's. Between generations only that client is rejected,
or a host from a test restore could stop the real cluster. This also catches a single server that is rolled back to a snapshot of its disk.

**Why one report and not a majority.** The copy equals the disk of the legitimate first start, so both get one rule. A majority would delay every restore
until most machines are rebuilt. One report is wrong only if that server's disk is old or empty too, which is two such disks at once; the hosts' rule remains then.

**Cost.** A single server with a learner that never started needs `--start-alone` to restart. A single server on an old disk needs `cluster recover`.
Each call has one more header each way, and a host rewrites a small file at most ten times a second, with no flush.

**Tests.** `TestOldDiskOfARestoredServerDoesNotLeadAlone`, `TestOldDiskOfAFirstServerDoesNotLeadAlone`,
`TestServerOnAnOldDiskStopsWhenAClientHasSeenMore`. The tester's reproduction passes. `rejoin.pml` has no membership changes, so it is unchanged.
