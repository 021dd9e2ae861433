# A worker that restarted in a control outage had no peers, and served its cache to a removed host

A model tester found both. With the servers down and a worker replaced, a removed host read 12 MB from it in 5 s. The worker also knew no owner, so with the store down too, 114 of 200 resident files gave `EIO`.

**Cause.** The live hosts and the removed names came only with a renewal, and were kept only in memory.

**Fix.** The host saves both in `peers.json`, and a new worker loads them before its peer port serves. The removed names apply at once. The peers apply only if no renewal has brought a list within 0.75 s,
so an ordinary restart of a fleet never plans its shares from an old list. The removed host now gets no byte, and all 200 files are read.

The write runs beside the renewals and is repeated after an error, because a stalled or full disk must not stop a renewal. It is durable, so the names also outlast a reboot.

**Limit.** A host knows only the removals that it has heard of and could save. One that was down meanwhile accepts the removed host until its first renewal.

**Cost.** One synced write on each host for each change of the list.

**Test.** `TestWorkerThatRestartsInAControlOutageKnowsItsPeersAndTheRemovedHosts`.
