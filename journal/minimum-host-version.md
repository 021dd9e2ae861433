# One minimum version replaces the fallbacks for old hosts

**Problem.** Each release had added code so that the hosts and clients of the one before kept running. A model's review of 0.3.0 listed it: the servers confirmed the packs of 0.2.0 hosts at publication,
with a cache, a semaphore and background reads of their own; staging was off beside a host of 0.1.0; the client chose its encoding by the fields of a request; the host recognized the live overlays and volumes of 0.1.0; and two options had no effect.
None of it read stored data, and only tests that imitated an old host exercised it.

**Decision.** That code is deleted. A request carries a protocol version, and the servers reject a host below the minimum. Readers of stored data stay: the copies of packs that 0.2.0 kept, old layers, old request logs and old catalog commands.

| Option | Result |
|---|---|
| Check only at the reconciliation, as the review proposed | Wrong. A session outlasts the restart of the servers, so a host of 0.2.0 would go on publishing packs that nobody had confirmed |
| Check each call of a host | Chosen. It costs one header lookup |
| Require the new header | It would reject 0.3.0, so all hosts would have to follow the servers within the grace window. A request with no version but with `Tine-Catalog-Version` counts as version 3, which is exactly 0.3.0 |

**Cost.** An upgrade from 0.2.0 goes through 0.3.0. If that step is skipped, the old hosts' mounts turn read-only after the grace window, and keep their unsaved changes.

**Tests.** `TestServersRejectAHostBelowTheMinimumVersion`. `test/upgrade/run.sh` upgrades a live cluster of 0.3.0, with old hosts beside new servers.
