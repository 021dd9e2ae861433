# A process that a job left running below a wrapper got `SIGKILL` and never `SIGTERM`.

A model tester left a script with a `TERM` trap, whose foreground child was a server. What that would have written at its shutdown was not in the checkpoint. 0.2.0 has it too.

**Cause.** `run` signalled only its own children, and a grandchild becomes one only when its parent ends. The shell deferred its trap until the server had ended.

**Fix.** Every descendant of the first scan gets `SIGTERM`, the deeper ones [after half of `--kill-timeout`](leftover-child-gets-early-sigterm.md), through a pidfd and after a comparison of its start time, because `run` does not reap those. Later scans signal only new children, so a trap's own commands can finish.

**Cost.** A process whose wrapper forwards the signal gets it twice, as under systemd.

Test: `job.TestLeftoverBelowAWrapperGetsSIGTERM`. The tester's reproduction passes.
