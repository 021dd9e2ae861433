# Just after a reconciliation or a cluster's start, a small checkpoint was not staged, and failed in a store outage.

A model tester healed a host's partition while the store was down. The first checkpoint failed as `unavailable` after 8 s, and the next was staged.
`TestHostWithAnEmptyCacheContinuesFromAStagedHead` failed in the same way in one full test run.

**Cause.** A host decided once, at the start of an upload, whether the cluster stages packs, from its last renewal. That had no servers in two cases: the host
had to reconcile, or the servers of a new cluster had not registered their files yet. The next renewal came up to a second later, and the pack still waited for the store.

The test's first steps, repeated 60 times on the old code with a probe, failed 8 times. In all 8 the host knew no server at the start of the upload, and knew them at its end.
One of those runs was read: its hosts had reconciled 49 ms after the first election, which points to the second case. So the tester's fix, a list in the reconciliation, would not have been enough.

**Fix.** Every small pack goes through the hedger, which tests for servers at each of its tries. Every renewal has the list, from the view that answers it:
the cached state was up to 100 ms old, which matters just after a leader's start. That costs one more row read in a renewal.

**Tests.** `checkpoint.TestPackIsStagedIfTheServersBecomeKnownDuringItsPut` and `gc.TestStagingIsOfferedToAHostThatMustReconcile`.
The same 60 runs now pass, and so does the tester's reproduction.
