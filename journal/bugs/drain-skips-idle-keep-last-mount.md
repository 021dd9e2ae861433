# A drain exited with 0 and did not save an idle mount that had `--keep-last` and an excluded file

A model tester found this regression. With the drain in a shutdown hook, the work went with the machine.

The [fix for trimmed histories](drain-trims-busy-job-history.md) exempted every such mount that would stay. An excluded file makes a mount stay, whether or not anything uses it.
Only a mount that is in use is exempt now, as the manual says, and its warning says that it was not saved.

The cost is that of 0.2.0: a job that is between two commands looks idle, and the drain's checkpoint counts against its `--keep-last`.

`TestDrainTrimsNoCheckpointOfAMountInUse` in `test/e2e` shows it. It had required the opposite for this mount. The tester's reproduction passes.
