# A recovery rolls back a staged head that its host still has

A model tester stopped all servers half a second after a checkpoint in a store outage, and recovered on the former leader. Hosts stage on followers, so the
pack went with their disks, although the host's cache could still export it.

**Cause.** A pack counted as lost once the servers and the store lacked it.

**Fix.** The leader first lists it in its host's renewals for at least 15 s. The host stages the copy in its cache again, and the flush checks it against the
catalog's checksum. Letting the leader read the host's cache would have needed the peer protocol to accept servers. `stage.pml` is unchanged: it allows a
pack to be declared lost, and this only makes that rarer.

If the host is down for those 15 s, the head is rolled back, but [the pack stays registered](restored-staged-pack-stays-corrupt.md) and the leader goes on asking. Once the host is back, the checkpoint is intact again
under its own ref. Waiting for the host instead would hold up the audit, every backup and the removal of servers for a machine that may never return.

**Limits.** If the host has lost or evicted the pack too, no copy of it exists; its layer is kept for a rescue. `staging_size = 0` avoids that.

**Cost.** A roll-back, and the audit behind it, start 15 s later.

**Tests.** `TestRecoveryTakesAStagedPackFromItsHost`, `TestLostStagedPackThatTurnsUpMakesItsCheckpointIntact`. The tester's reproduction passes.
