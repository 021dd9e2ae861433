# A restore accepted a host id that was removed after the backup, if another host shared its certificate

A model tester removed one of two such hosts by id, and restored an earlier backup. The host joined and forked.

**Cause.** The store recorded [rejected names](restore-readmits-removed-host.md), but no ids.

**Fix.** The leader also writes one object under `backups/removed-host-ids/` for each rejected id, with its time. A restore or recovery applies those of the last 30 days right after its fence,
with a command that needs no row for the id, ends its mounts, and rejects no name.

**Cost.** One PUT for each id. As without a restore, the machine can join under a new id while its certificate is accepted.

**Test.** `TestRemovedHostIDStaysRejectedAfterARestore`. Its first version used one id with no mount. It now has an id that the backup knows, with a mount, one that it does not know, and a third that must stay accepted.
