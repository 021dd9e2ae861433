# A host copies no staged pack unless all of them fit

**Problem.** A model tester reported that a failed copy left 41 MB in `staged-packs`. The host wrote packs until one failed. That subset serves no mount, and stays until the store has the packs, so in an outage it kept a full disk full.

**Fix.** `CopyPacks` first compares the size of the missing packs with the limit of 4 GiB and with the free disk space. The test is `stagedcopy.TestCopyThatCannotFitWritesNothing`.
Deleting the copies after a failure was rejected: calls share copies and no count records their users, so it could take one from a running mount.

**A copy that failed for another reason still left its packs.** No count of mounts turned out to be needed, only one of running calls. A copy that no successful call has needed is deleted 10 s after its last call, which leaves it for that call's next try.
The test is `stagedcopy.TestCopyOfAFailedCallIsDeletedUnlessAnotherCallNeedsIt`. A new process cannot tell who needs a copy, so it keeps all until they are stored.

After a recovery of the catalog, a mount also said "too many staged packs". The servers set `is_over_limit` whenever they list no packs, also for those that a recovery may have lost. The error now names both causes.
