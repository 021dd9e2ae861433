# A leftover worker whose supervisor forwards `SIGTERM` gets a second one after half of `--kill-timeout`.

**Open.** A model tester left a worker that needs 3 s to save its state, and that a second `SIGTERM` ends. It was ended after 2.5 s of the default 5 s, `run` exited with 0, and the checkpoint lacked the state.
That happened in 2 of 2 runs, and not with `--kill-timeout 8s`. It is a regression: 0.2.0 gave that worker the whole 5 s.

**Cause.** `terminateDescendants` signals each descendant of its first scan [after half of the timeout](leftover-child-gets-early-sigterm.md), and cannot tell that a parent has already done so.

**No fix was built**, for lack of time. The change stays because the bugs that it and its predecessor fixed were worse: a process below a wrapper [got no `SIGTERM` at all](leftover-gets-no-sigterm.md), or got it before its parent could end it in order.
An untried option is to signal the deeper descendants after the whole timeout, and to send `SIGKILL` later.

**Workaround.** Give a `--kill-timeout` of more than twice what the worker needs.

**Test.** `job.TestWorkerWhoseParentForwardsSIGTERMHasTheWholeKillTimeout` is expected to fail. It runs on a simulated clock, and passes if the deeper descendants get no signal.
