# A restore accepts a host id that was removed after the backup, if another host shares its certificate.

A model tester removed one of two such hosts by id, and restored an earlier backup. The host joined and forked. It could also have joined under a new id.

**Cause.** The store records [rejected names](restore-readmits-removed-host.md), but no ids.

**Open.** No fix was attempted. It needs a stored record for each id with its time, and a catalog command that rejects an id that it has no row for. The tester's reproduction was not run again.

Test: `TestRemovedHostIDStaysRejectedAfterARestore`, marked as expected to fail.
