# A recovery rolls back a staged head that its host still has

A model tester stopped all servers half a second after a checkpoint in a store outage, and recovered on the former leader. Hosts stage on followers, so the
pack went with their disks, although the host's cache could still export it.

**Cause.** A pack counted as lost once the servers and the store lacked it.

**Fix.** The leader first lists it in its host's renewals for at least 15 s. The host stages the copy in its cache again, and the flush checks it against the
catalog's checksum. Letting the leader read the host's cache would have needed the peer protocol to accept servers. `stage.pml` is unchanged: it allows a
pack to be declared lost, and this only makes that rarer.

**Limits.** If the host is down for those 15 s or has evicted the pack, the head is rolled back as before. A majority of the disks is lost in that case;
`staging_size = 0` avoids it.

**Cost.** A roll-back, and the audit behind it, start 15 s later.

**Test.** `TestRecoveryTakesAStagedPackFromItsHost`. The tester's reproduction passes.
