# After a restore of the catalog, a repeated `run` created its lost workspace again, empty, and said that the command had started

A model tester found this. The next stage of a pipeline would have taken that workspace for the job's result.

The restored catalog did not know the fork's request id, so the fork succeeded. The host's request log still had the claim of the command, and rejected the second one.

Before it repeats a fork, the daemon now looks for that claim. If it has one, and the catalog does not know the fork, the call gives `failed_precondition`, as other lost request ids do.
Running the command again was the alternative, and is what another host does, since it has no record. A deployment could then run twice.

My first version asked the catalog only if the claim was of an earlier generation. Its test then failed once, by my reading because the host had not yet learned of the restore.

A job whose fork is in the backup and whose checkpoint is not still gets `already_exists`. `tine log` shows what remains of it.

`TestRepeatedRunDoesNotCreateItsLostWorkspaceAgain` in `test/e2e` shows it.
