# A trunk's old commits displaced its head from the fleet's cache

Found by a model tester. Three hosts could keep 72 MiB, the trunk had 23 MiB, and six commits each replaced 15 MiB. In a store outage, 80 of the head's 120 files then gave `EIO` or still waited at 45 s.

**Cause.** All packs that were forked in the last 30 minutes had equal priority, and the tie went to the lowest pack id, which is the oldest commit's.

**Fix.** After the exact listing of a head, the coordinator marks the workspace's earlier packs that the head lacks, and they rank last. A marked pack that a head lists again, after a restore or in a busy branch, is reinstated for good.
The three states only rise, so replicas still converge in any order. All 120 files are now read without the store.

| Rejected | Why |
|---|---|
| Break the tie by the highest id | The head's unchanged packs are the oldest of all, and would be dropped first |
| Announce each listing with a generation | Every commit would send the whole list to every owner, and rewrite the hints |
| Remove the old packs from the list | The next merge of replicas would bring them back, and jobs on those commits would lose them although there is space |

**Limits.** A pack that a branch still needs ranks last until that branch's next listing, which a fork causes at most 10 minutes later. Packs that another workspace wrote are never marked. Both matter only when the resident packs exceed the caches.

**Cost.** Four bits in an entry of the unreleased protocol and hints, one pass over the list for each commit, and one message for each pack that drops out.

**Test.** `TestHeadOutranksTheEarlierCommitsOfItsTrunk`, which fails without the marks.
