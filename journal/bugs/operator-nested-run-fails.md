# A nested `run` of a user other than root failed if the outer job's path was a generated one

A model tester found this with shared mounts. The inner `run` exited with 125, and advised to make them shared.

The user may not create a directory in the daemon's mount directory, so `run` replaced that directory by a stand-in with the entries of that instant. No later mount appeared in it.
The daemon now creates a job path that lies directly in its mount directory, as it does a generated path, and removes it after the last job.

`TestMountsOfAJobDoNotLeadToItsOwnFork` in `test/recipes` shows it. The tester's reproduction passes.
