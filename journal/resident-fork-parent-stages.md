# A workspace that was forked often, but has no pack of its own, stages its checkpoint and cannot be forked in a store outage, if the leader has restarted since those forks

A model tester forked a fresh fork ten times, stopped the store, and let it save.

**Cause.** Hosts count a fork for the workspace that stored its root, which is right for caching, and they know a resident workspace only by its packs. This one had none.

**Fix.** The leader, which sees every fork's source, counts too. For 24 hours after eight forks it rejects a staged publication of that workspace. The host then starts a new attempt
that waits for the store, and does not try staging for ten minutes. Hosts of release 0.2.0 are never rejected.

At first only the leader counted, for an hour, and a model tester showed the bug again after a change of leader. Now each server counts the forks as it applies them.
That costs a second decoding of each fork's command, and a lookup for every eighth.

**Open** for a leader that has itself restarted, or installed a snapshot, since those forks: the counts are in memory. The next eight forks, or `--no-staging`, end it, and nothing is lost.
A mark in the catalog would close it. That changes the effect of a logged command, and was not built.

**Not chosen.** A hint in the reply to a publication comes one checkpoint too late. Reporting the source to the coordinator would need a resident entry without a pack.

**Tests.** `TestOftenForkedWorkspaceWithNoPackOfItsOwnStaysForkable` and `TestNewLeaderKnowsAnOftenForkedWorkspace`. `TestRestartedLeaderKnowsAnOftenForkedWorkspace` is expected to fail.
