# A host that was left on a moved store still saved there if a short partition made its confirmation time out.

A model tester cut such a host off from the servers for 2.5 s. The confirmation's error counted as a success, and the publication then waited for the network.

The cause and the fix are those of [replica-failover-loses-checkpoint.md](replica-failover-loses-checkpoint.md).

**Test.** `unconfirmed.TestEveryUploadToACopyOfTheStoreFails`. The tester's reproduction passes.
