# A workspace that was forked often, but had no pack of its own, staged its checkpoint and could not be forked in a store outage.

A model tester forked a fresh fork ten times, stopped the store, and let it save.

**Cause.** Hosts count a fork for the workspace that stored its root, which is right for caching, and they know a resident workspace only by its packs. This one had none.

**Fix.** The leader, which sees every fork's source, counts too. For an hour after eight forks it rejects a staged publication of that workspace. The host then starts a new attempt
that waits for the store, and does not try staging for ten minutes. The count is in memory, like the hosts', so a new leader starts again. Hosts of release 0.2.0 are never rejected.

**Not chosen.** A hint in the reply to a publication comes one checkpoint too late. Reporting the source to the coordinator would need a resident entry without a pack.

**Test.** `TestOftenForkedWorkspaceWithNoPackOfItsOwnStaysForkable`. The tester's reproduction passes.
