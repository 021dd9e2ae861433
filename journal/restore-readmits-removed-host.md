# A restore accepts the certificate of a host that was removed after the backup

A model tester removed a host and restored an earlier backup. The host joined by itself, and deleted a workspace.

**Cause.** Only the catalog held the rejection.

**Fix.** The leader writes one object under `backups/removed-hosts/` for each rejected name, in the call, or within 10 s of the store's return. A restore or
recovery applies those right after its fence, before anything is served. After a recovery in a store outage the leader applies them later.

**Cost.** One PUT for each name. `remove-host` waits up to 2 s for the store. A removal in a store outage that lasts until the catalog is lost is still lost.

**Test.** `TestRemovedHostStaysRejectedAfterARestore`. The tester's reproduction passes.
