# A new host's first import failed as `unavailable` on a store that was only slow.

A model tester saw it in 5 of 6 tries with `--store-latency 1500ms --collection-interval 200ms`.

**Cause.** The leader had 3 s to find a new host's probe, so that it could reply within one try of a control call. That included the wait behind the collector's requests, and each retry began again.

**Fix.** The call is now a long-running one, and the leader has 25 s. It takes its admission slot from the confirmations, so that it cannot hold up the catalog's reads.

**Test.** `TestNewHostImportsOnAStoreThatIsSlowForTheLeader`. With the tester's settings, 6 of 6 first imports now succeed.
