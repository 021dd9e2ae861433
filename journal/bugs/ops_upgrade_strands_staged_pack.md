# The start of bundles stranded staged packs of 0.3.0, so every backup failed.

A model tester upgraded the last host during a store outage. Afterwards 4 of 5,000 packs stayed staged beside a healthy store, with nothing logged.
`tine cluster backup` failed, and a restore without the servers' disks lost those four checkpoints. Only a restart of the leader ended the state.

**Cause.** One random nonce of 0.3.0 in 1,024 has the bundle tag. While the cluster had no bundles, the bundler queued such a pack, gave it up for the flusher, and never read it again.
Once the cluster had bundles, the flusher left it to the bundler. Both relied on `AcceptsStagedPacks` never turning from false to true.

**Fix.** The bundler reads no staged pack until the cluster has bundles, so it starts with all that the flusher has not stored.
Rewinding its cursor at that moment would also work, but must not queue a pack twice. The fix costs nothing.

**Test.** `gc.TestPackThatWasStagedBeforeTheFirstBundleIsStored`, which timed out without the fix.
