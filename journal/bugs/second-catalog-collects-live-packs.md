# A catalog that is recovered beside a live one collects the live one's packs

A model tester ran `cluster recover` on one stopped server while two others served, and then `resume-gc`. A checkpoint that the first catalog had just
acknowledged lost its pack within seconds.

**Cause.** Nothing checked that the other servers were stopped, and both catalogs found their marker. The reverse held too: a catalog that a restore had
left behind went on serving, and on deleting packs that the restored one needs.

**Fix.** Two rules, since the first needs a network that works.

1. `recover` and `restore` fail if a configured server runs with data, or if a member of the recovered state has a leader. A test restore stays
   possible: it passes if that leader cannot find a probe in the restore's store, which is then a copy.
2. The records under `backups/restores/` decide which catalog owns the store. A leader writes its own before it audits or deletes. A server that
   finds a higher one stops serving. It looks at its start, every 5 s as the leader, before a backup's manifest, and before every deletion.

**Rejected.** Deleting the old marker: a restore checks the backup's marker to recognize its store, and operators are told to put a missing marker back.
Writing the record in the offline command: a recovery that is never started would then end the cluster that still has all of its disks.

**Open.** For up to 5 s, or while it cannot list the store, an old majority still serves hosts that have not met the new catalog. Those checkpoints
are lost with it, as all after the backup are; their sequences are not reused. It deletes nothing without a listing.
No fix exists that keeps forks and staged checkpoints working in an outage of the store. Take two runs that are equal up to a time T. In the first, the store fails at T. In the second,
a partition at T separates a majority and a host from the store and from the other machines, where an operator restores.

1. The majority and the host receive the same messages in both runs, so they give the same replies.
2. In the first run they must acknowledge a fork at any time after T, since the promise sets no limit on the outage. So they do in the second.
3. The restore cannot wait until they stop: to it they look as if they had been destroyed, which is the case that it is for.

A lease in the store breaks step 2: a catalog serves for only D after its last listing, and a restore waits for D. Every outage of the store that outlasts D then stops the control service, and
a grace window later all writes of all jobs. A shorter D makes that common, and a longer one delays each restore. A check at each server's start has that cost for a restart in an outage.
A listing before each acknowledgement would close only the 5 s, and save nothing: the restore has already dropped all that came before them.

**Mitigation, in 0.4.0.** Only the operator can tell a destroyed server from one that is cut off, so that is now a stated precondition. `restore` and `recover` list each member of the old catalog that they cannot reach, and need `--confirm-stopped`.
A refused connection counts as a stopped server, because its machine has answered; otherwise every recovery would need the flag, and operators would pass it unread. A firewall that answers with a reset defeats that test.
`TestUnreachableServerOfTheOldCatalogNeedsAConfirmation` covers it.

**Cost.** One listing for each batch of 250 deleted packs, and one every 5 s. A call waits up to 1 s after a server's start for the first.

**Tests.** `TestRecoveryIsRejectedBesideALiveCatalog`, `TestCatalogStopsAfterARestoreOnOtherServers`. The tester's reproduction passes.
`TestCatalogThatIsCutOffFromARestoreAcknowledgesNothing` is expected to fail.
