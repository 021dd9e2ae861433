# A restore accepts the certificate of a host that was removed after the backup

A model tester removed a host and restored an earlier backup. The host joined by itself, and deleted a workspace.

**Cause.** Only the catalog held the rejection.

**Fix.** The leader writes one object under `backups/removed-hosts/` for each rejected name, in the call, or within 10 s of the store's return. A restore or
recovery applies those right after its fence, before anything is served. After a recovery in a store outage the leader applies them later.

The first version waited 2 s for the record, and then reported success without it, so a restore could still undo an acknowledged removal. `remove-host` now succeeds only with the record.
Otherwise it is `outcome_unknown`, and says that the host is already rejected.

**Cost.** One PUT for each name. In an outage of the store, `remove-host HOST` fails after up to 20 s, and must be repeated. `--lapsed-for` rejects nothing, and needs no store.

**Tests.** `TestRemovedHostStaysRejectedAfterARestore` and `TestRemovalSucceedsOnlyWithItsRecordInTheStore`. The tester's reproduction passes.
