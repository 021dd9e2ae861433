# A mount tries for ever to copy staged packs that the catalog has dropped

Found by the fault suite, in 1 of 50 rounds that ended with a restore of the backups' log: a `mount` was still in its step `copy` after 98 s. A model tester had suspected it from reading. The code was never released.

**Cause.** Before it takes the lease, a mount copies the staged packs of the head. It had its list of those from just before the servers were destroyed, and the restored catalog lacked that head. So the copy failed on a lost pack,
and `WaitForStored` answered `not_found`, which the loop ignored. A deletion or a trim of the head at that moment has the same effect.

The timeout of 60 s did not end it. By reading, the host deletes the copies that the catalog does not know, each try makes those again that it can still read, and that counts as progress.

**Fix.** After a failed try the host asks for the list again, and stops once that is empty. The lease then decides what is mounted. Failing on `not_found` would have been wrong for a trimmed checkpoint that the mount has pinned.

Test: `TestCopyDoesNotWaitForAPackThatTheCatalogHasDropped`.
