# A repeated `run --request-id` on another host is rejected only after it has taken an expired lease, so the first run is fenced and neither saves.

A model tester found this by cutting off the first run's host until its lease expired. The first run exits with 125, and its files need `tine rescue`.

`run` [claims its request id](repeated-run-executes-twice.md) after its fork, and a repeated fork mounts the workspace again.

**Open.** Nothing was built. The claim cannot simply come first, because it is an update of the workspace that the fork creates and may name. The daemon would have to claim between the fork in the catalog and the lease.

`TestRejectedRepetitionOfARunLeavesTheFirstItsLease` shows it, and is marked as expected to fail. The tester's reproduction was not run again.
