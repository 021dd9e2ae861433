# A drain did not save a busy mount with `--keep-last`

**Found** by a model reviewer, in the stated cost of [an earlier fix](drain-trims-busy-job-history.md). Three drains of such a mount exited with 0 and saved nothing. In a shutdown hook, the work goes with the machine.

**Cause.** Each checkpoint of a drain would have trimmed one that the running job may want to restore.

**Fix.** A drain saves every mount, with checkpoints that do not count for `--keep-last`. The workspace counts them, and retains as many more until the last of them is trimmed.
With `--keep-last 2` and three drains, it kept five checkpoints, and two again at the job's fifth further one.

| Option | Verdict |
|---|---|
| Raise `keep_last` for each save | It changes the user's setting for good, by thousands under a drain that is repeated for hours |
| Exempt the job's checkpoints as the targets of failed restores | They would displace the 16 real ones |
| An exact list of the uncounted sequences | It needs a bound, and must follow the gaps that retention policies make |
| **A count and the last sequence** | Chosen. It can only retain too much |

**Cost.** Two fields in the workspace's row, and up to one more retained checkpoint for each drain that saves a change. A drain no longer reads the catalog for each mount, or tries the unmount twice.

**Test.** `TestDrainTrimsNoCheckpointOfAMountInUse`. It had required that the busy mount stay unsaved. It now requires the save, and that every workspace keeps the job's checkpoint.
