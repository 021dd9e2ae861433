# A server that a job left running lost its child's output, because both got `SIGTERM` at once.

A model tester left a server that pipes its log through `gzip`, and closes that pipe at `SIGTERM`. The checkpoint had an empty log, and `run` exited with 0. No release has it.

**Cause.** [The fix for leftovers below a wrapper](leftover-gets-no-sigterm.md) signalled every descendant in the first scan.

**Fix.** A descendant whose parent still runs gets its `SIGTERM` after half of `--kill-timeout`. Its pid stays protected by the comparison of its start time.

**Cost.** A server below a wrapper that does not forward the signal had only the second half, and a child could [get the signal twice](forwarded-sigterm-is-repeated.md). So the delay later became the whole timeout.

Test: `job.TestLeftoverEndsItsOwnChildBeforeThatGetsSIGTERM`. The tester's reproduction passes.
