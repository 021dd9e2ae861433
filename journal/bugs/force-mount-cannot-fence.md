# On a slow store, `mount --force` could not fence a holder that kept saving.

A model tester delayed each store request by 1.5 s, and gave the holder `--autosave 1s`. The takeover failed as `unavailable` at its timeout, while the store took about 20 checkpoints.

**Cause.** A mount needs a complete head. By the time one head was stored, the holder had staged the next. The leader did tell the holder of the waiting call, but that only
delayed staging by 250 ms, and not at all on a slow store.

**Fix.** A holder that is told of a waiter now waits for its PUT, so its heads stay complete. It stages only if the PUT fails, or the store serves it nothing for 10 s or half of its timeout.
To keep checkpoints fast in an outage, the leader reports a waiter only if a pack of that workspace was stored during the wait.
The holder's next checkpoint or two take the store's latency. A holder whose timeout is under twice the time between the store's replies still stages.

**Not chosen.** Fencing first: a call that ends as `unavailable` must have no effect. Rejecting staged publications during a takeover: in an outage they are all that the holder can save.

**Test.** `TestHolderThatKeepsSavingOnASlowStoreStarvesNoCall/mount`. Its first version passed on the old build, because its job could not find that binary and saved nothing.
The tester's reproduction passes.
