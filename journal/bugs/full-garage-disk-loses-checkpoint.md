# Garage on full disks acknowledged a pack that it could not return, and the pack counted as stored.

A model tester filled the data disks of three Garage nodes, with their metadata on another filesystem. `unmount --checkpoint` succeeded, Garage later logged
the block as corrupt, and `verify` still failed two minutes after space was freed.

**Cause.** Garage breaks its contract here, and nobody read its source for the reason. Tine's leader did try to read the pack, and failed. But it rejected only a pack that
was definitely absent, so that an outage of its own store would stop no checkpoint. Nothing else had read the pack, so a failed read stood in for a good one.

**Fix.** The writer [reads every pack back](../read-back.md), whole. After any error a staged pack stays staged, and another fails its checkpoint as `unavailable`.
Such a failure is no write in doubt: 14 further uploads would only fill the disks more. For a host of release 0.2.0, the leader reads each pack whole, [as far as it can](old-host-cannot-save-on-slow-store.md).

**Elsewhere.** The flusher's probes were all zeros. A store that names blocks by their hash may hold that block already, so they are random now.
A PUT that failed with 507 before staging had begun failed the checkpoint. It is now staged like any other outage.

**Tests.** `TestPackThatTheStoreOnlyAcknowledgesIsNotStored/unreadable_pack`, `storeid.TestPutFailsUnlessTheStoreReturnsEveryByte` and
`unconfirmed.TestPublicationOfTheEarlierReleaseNeedsTheLeadersRead`. The tester's reproduction on real Garage passes.
