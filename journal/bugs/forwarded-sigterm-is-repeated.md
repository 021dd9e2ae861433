# A leftover worker whose supervisor forwards `SIGTERM` got a second one after half of `--kill-timeout`.

**Fixed.** A model tester left a worker that needs 3 s to save its state, and that a second `SIGTERM` ends. It was ended after 2.5 s of the default 5 s, `run` exited with 0, and the checkpoint lacked the state.
That happened in 2 of 2 runs, and not with `--kill-timeout 8s`. It is a regression: 0.2.0 gave that worker the whole 5 s.

**Cause.** `run` signalled each descendant of its first scan [after half of the timeout](leftover-child-gets-early-sigterm.md), and could not tell that a parent has already done so.

The delay could not simply go: without it a process below a wrapper [got no `SIGTERM` at all](leftover-gets-no-sigterm.md), or got it before its parent could end it in order.

**Fix.** The deeper descendants get their signal after the whole timeout. If that reaches any process, `SIGKILL` waits for a second timeout. Otherwise it follows at once, so a lone process that ignores `SIGTERM` still ends after one timeout.

**Cost.** A server below a wrapper that does not forward the signal ends after 5 s instead of 2.5 s, and a tree that ignores it after 10 s instead of 5 s.

**Test.** `job.TestWorkerWhoseParentForwardsSIGTERMHasTheWholeKillTimeout` runs on a simulated clock, and failed before. `TestLeftoverBelowAWrapperGetsSIGTERM` now waits for the later signal.
