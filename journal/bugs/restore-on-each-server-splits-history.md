# `cluster restore` on each server gives several healthy leaders, and competing histories

A model tester ran the restore on all three servers, as one does with `bootstrap`. Each led alone, and one workspace got three lines of acknowledged
checkpoints.

**Cause.** A restore makes its server the only voter, and such a server led after one election timeout. Servers rejected each other's generations, but
drew no conclusion from that, and hosts followed any leader.

**Fix.** A sole voter now leads only after another listed server has replied in its generation, and not while one has rejected that generation. So
three restores give no leader, and emptying two of the servers repairs it with no loss. A second restore beside one that already serves never leads.
Catalogs that cannot reach each other meet [in the store](second-catalog-collects-live-packs.md) and [on the hosts](known-sole-voter-second-history.md).

That alone was safe, but left the tester's cluster with no leader after three commands had reported success. So a restore or recovery also leaves a
reservation in the store, and fails for ten minutes on every other server, or until the first has begun to serve. The store has no conditional
write, so simultaneous commands can all pass; the rule above covers them.

**Rejected.** Stopping every server that sees a higher generation in a peer's handshake: one mistaken restore, which has served nothing, would then stop
a healthy majority.

**Cost.** After a restore or recovery of several servers, a second one must run before the service starts.

**Tests.** `TestRestoreSucceedsOnOnlyOneServer`, `TestRestoreOnEachServerElectsNoLeader`, `TestSecondRestoreDoesNotLeadBesideTheFirst`. The tester's reproduction passes.
