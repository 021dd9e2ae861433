# The servers' confirmations passed no limit on requests, and the overload tests did not send them.

A model found this by reading [the fix of a regression](replica-failover-loses-checkpoint.md). Only a fixed bound of 256 held the confirmations, whatever the store's latency, and `test/overload` modelled a checkpoint as one PUT.

**Options.**

| Where a confirmation waits | Verdict |
|---|---|
| The leader's own limit | Tried earlier. It is one node's share, so a slow store starves the fleet |
| A second limit on the leader | Not built. Nothing would slow the hosts' PUTs, so a burst would queue at the leader |
| The host's limit for the store | Not built. A hung leader would fill it, and reads must not depend on the control service |
| A second limit on each host (chosen) | It follows the latency of confirmations, and grows with the fleet as the uploads do |

A confirmation waits there while others of its host succeed. Its tries share the call's timeout, which also ends [a hung one](confirmation-wait-outlasts-timeout.md).

**Tests.** `unconfirmed.TestConfirmationsWaitForTheLimitWhileTheyAdvance`. `test/overload/confirmation_test.go` runs the real uploaders and `Confirmer` with three simulated servers and no staging.
A burst of 5,000 checkpoints in 3 s gave these figures, on the virtual clock and with no error.

| Store | Hosts | Checkpoints a second | Of the store's peak | Requests for each | Most requests in the store |
|---|---|---|---|---|---|
| Small | 50 | 218 | 99% | 5.00 | 252 |
| Small | 1,000 | 211 | 96% | 5.00 | 1,115 |
| 80 PUTs a second | 50 | 57 | 100% | 5.00 | 153 |
| 80 PUTs a second | 1,000 | 55 | 96% | 5.10 | 1,147 |

The small store took 580 bare PUTs a second, and by computation 260 checkpoints before [a majority confirmed each](leader-confirms-pack-in-store-copy.md). Its 220 are below the design's peak of 250, which it now needs staging to absorb.
An unmount adds [another GET](unmount-drops-lost-pack.md) for each stored pack, which this simulation leaves out. [The runs on a real cluster](../store-runs.md) are apart.
