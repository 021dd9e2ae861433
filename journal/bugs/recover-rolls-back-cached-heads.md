# A recovery declared packs lost that their running host had, and `keep_last` trimmed those heads for good

A model tester saved 2,000 small checkpoints in 100 workspaces while the store was full, and recovered on a server that had none of the packs. In the run before this fix, 334 packs were declared lost and 23 heads rolled back.
Twelve of those had `--keep-last 1` and no layer, and were gone.

**Causes.** Each pack had 15 s from the leader's first miss. But a renewal listed 256 packs in map order, also those that had arrived since, and hosts with one certificate shared the list. The host staged one at a time.
Only the flusher asked, and it stops at the first page on which the store fails. The roll-back then applied `keep_last` to the checkpoints that it had passed over.

**Fix.**

- A staged pack's row names its host's id. Renewals list that host's packs in turn, and the leader's fetcher asks too, which needs no store.
- The host checks its copy against the catalog's checksum, and reports in its next renewal each pack that it lacks. A host that renews and has not said so has unlimited time. Any host's report of a copy extends the search too.
- The search counts ticks of the leader, so a paused leader takes no host for silent.
- A roll-back trims nothing, and exempts the former head from `keep_last`. If a passed checkpoint turns intact before anyone has leased the workspace, a copy of it becomes the head.

**A silent host.** Waiting until an operator removes it would be the strictest rule, and was rejected. The audit, every roll-back and every backup wait for the search, so one dead machine would leave a freshly recovered catalog without a backup,
and after a disaster most hosts are dead. A silent host therefore gets the grace window, or less if it is removed. That timer destroys nothing: the packs stay registered, and the head returns with them.

**Cost.** With a dead writer, the audit and the first backup start after the grace window, 2 minutes by default, instead of 15 s. While no server takes staged packs, they wait for as long as a host offers one.
A staged pack's row is longer by the host's id. A rolled-back head is listed as corrupt until it is found or its exemption ends.

**Tests.** `gc.TestRecoveryWaitsForAHostThatHasNotAnswered`, `TestRolledBackHeadReturnsWithItsPack` and `TestRecoveryDoesNotWaitForARemovedHost`; `manager.TestSearchFailsOnlyOnceTheWriterIsNotExpectedToAnswer` and `TestRenewalsListEachMissingPackOfTheirHostInTurn`.
The host of the staging fixture now reports missing packs as absent, since its grace window is an hour. The tester's reproduction loses no pack, also with the survivor's staging file deleted and the host paused for 40 s.

**Under random faults.** A model tester's load ran with 22 recoveries on the leader, 16 full disks of hosts, and paused and isolated hosts. About 300 packs were staged at each recovery, and the servers' logs show no lost pack, corrupt checkpoint or roll-back.
That harness hung in its final read of all checkpoints, so its own check did not run. A run with every fault and two recoveries lost 45 packs, all of one host. That host lost power a few seconds after it had written them and before the recovery had ended,
and its disk was emptied a minute later. Its copies are not synced that early, which is the likely cause. The same run met an uncertain checkpoint whose call ended as `fenced`, and kept it from the head.
