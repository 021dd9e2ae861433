# A mount just after the `discard` of a running fork moves the parent's job path, also for later runs.

**Open.** A model tester discarded a running fork and mounted its parent at once. In 1 of 10 tries the parent got a path with a random suffix. Its next checkpoint recorded that path, so later runs use it, and build caches that depend on the path miss.
It is a regression of a1c272b7: f4357d8c showed it in 0 of 10 tries.

**Cause.** `recordAbandonedPaths` marks the job path while the job has a process, and `discard` returns before `run` has ended its job. The mark ends, but the checkpoint keeps the other path.

**No fix was built**, for lack of time. The change stays because the bugs that it fixed were worse: the job of a stopped `run` [wrote into the parent's next mount](stopped-run-leaves-writer.md), and one killed `run` [moved its parent until a reboot](killed-run-moves-parent-path.md).
Two options are untried: wait briefly for a marked namespace to empty, or record no path that has a suffix for this reason.

**Workaround.** Wait for `run` to exit before mounting the parent. The tester then saw it in 0 of 10 tries.

**Test.** `TestParentKeepsItsJobPathAfterTheDiscardOfARunningFork` in `test/recipes` is expected to fail. It stops `run` until the parent is mounted, so it has no race, and a brief wait alone would not make it pass. It passes if `run` exits first.
