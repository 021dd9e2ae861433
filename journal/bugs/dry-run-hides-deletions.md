# After a restore, `gc --dry-run` reported no deletion, and `gc` deleted everything. Fixed.

A model tester followed the runbook of a restore with ten expired workspaces. The dry run would delete 0 packs and keep 10 for the newest backup, and `gc` then deleted all 10.

**Cause.** Before its first deletion, a cycle makes the catalog account for the store's newest backup. In a restored catalog that takes a new backup, which releases the garbage. A dry run skipped the whole step.
So it also missed the packs that are released when an operator deletes the newest manifest of a full store.

**Fix.** The step runs in a dry run too, and sends its commands to the simulation. In place of a backup it records one that has succeeded, so if the real one fails, `gc` deletes less than was predicted.

**Cost.** A dry run reads the newest manifest, and may list the manifests.

**Tests.** `TestDryRunAfterARestoreReportsWhatIsDeleted` and `TestDryRunReportsThePacksOfADeletedBackup`.
