# A mount just after the `discard` of a running fork moved the parent's job path, also for later runs.

**Fixed.** A model tester discarded a running fork and mounted its parent at once. In 1 of 10 tries the parent got a path with a random suffix. Its next checkpoint recorded that path, so later runs use it, and build caches that depend on the path miss.
It is a regression of a1c272b7: f4357d8c showed it in 0 of 10 tries.

**Cause.** The daemon marked the job path while the job had a process, and `discard` returns before `run` has ended its job. The mark ended, but the checkpoint kept the other path.

The mark could not simply go: without it the job of a stopped `run` [wrote into the parent's next mount](stopped-run-leaves-writer.md), and its first version [moved the parent until a reboot](killed-run-moves-parent-path.md).

**Options not built.** Waiting briefly for the namespace to empty fails with a stopped `run`. Recording the path without its suffix would be wrong for whatever the job builds under the suffixed one.

**Fix.** A job now [has a mount directory of its own](../job-mount-directory.md). A job path in it is no directory of the host, so the host's next mount there can neither detach the fork nor reach the job. The mark, its scan of `/proc` and the suffix are gone for such jobs.

**Cost.** The removal of the directory used to end a discarded job. It now runs on with a read-only fork, as a job at a chosen path always did, and `run` then exits with 125.

**Tests.** `TestParentKeepsItsJobPathAfterTheDiscardOfARunningFork` and `TestSurvivorOfARemovedJobCannotReachTheNextMountAtItsJobPath` in `test/recipes`.
