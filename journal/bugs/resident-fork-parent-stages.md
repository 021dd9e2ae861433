# An often forked workspace could not be forked in a store outage once it had staged a checkpoint

**Status.** The cause is gone: [a staged head can be forked](../staged-heads.md). `TestOftenForkedWorkspaceSavesAndStaysForkableInAStoreOutage` covers it.

A model tester forked a fresh fork ten times, stopped the store, and let it save. A staged head could not be forked then, so an often forked workspace was not meant to stage.
But hosts count a fork for the workspace that stored its root, and they know a resident workspace only by its packs. This one had none.

**Earlier fixes, all deleted.** Each made the control service count the forks too, and reject a staged publication for 24 hours after eight.

1. Only the leader counted. A model tester showed the bug again after a change of leader.
2. Each server counted in memory as it applied the forks. That left a leader that had restarted, or installed a snapshot.
3. The source's row had the times of its recent forks. That was right, but the workspace could then not save in an outage.

A hint in the reply to a publication would have come one checkpoint too late.
