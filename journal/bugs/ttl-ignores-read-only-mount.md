# A read-only mount did not restart `--ttl`

**Found** by a model tester: a workspace with a TTL of 10 s was deleted 2.1 s after a reviewer had unmounted it.

**Cause.** Only the start and the end of a lease restarted the age. The catalog could not tell a read-only mount from the pin of an export.

**Fix.** `Pin` says that it is a mount, and its start and end restart the age. Restarting it for every pin would let a nightly `verify --all` keep everything alive.
The end of a fenced mount had the same omission, and now counts too.

**Cost.** One more row is written for each. A read-only mount that a host of 0.2.0 made still protects the workspace, but restarts nothing.

**Test.** `TestMountWithoutALeaseRestartsTheTTL`. The tester's reproduction passes.
