# A child of a job that is not isolated survives SIGKILL of `run`

**Fixed, unless the helper is killed too.** It is the remainder of [job isolation](../job-isolation.md#three-earlier-caveats-tried-again), where such a child wrote into a later workspace in 4 of 4 runs with shared mounts.

**How it showed.** A job with `--no-isolation` starts a child in a session of its own, and `run` gets SIGKILL. The daemon removed the workspace, and the child ran on.

**Cause.** Only the command and its process group died with `run`. An isolated job has a PID namespace, whose end kills the rest.

**Fix.** The helper of every job now stays as the command's parent, as that of an isolated job did, and is a subreaper. When its socket to `run` closes, it kills the command and each orphan.
If the helper is killed instead, `run` adopts and kills them. The second supervision loop, for jobs without isolation, is gone.

**Wrong guess.** This entry first said that a fix needs a PID namespace or a cgroup for every job.

**Open.** If both processes get SIGKILL, as from `pkill -9 tine`, only the command's own group dies. So it is after SIGKILL to the terminal's foreground group, to which the helper of an interactive command belongs.
Moving that helper out would give the group a parent in its session, so Ctrl-Z would stop a `run` that no shell can continue. A PID namespace would hide the host's processes, which `--no-isolation` is there to avoid,
and a cgroup would take the job out of its caller's limits unless that has delegated its own.

**Cost.** One more process during the job, with 10 threads and 3.5 MB of anonymous memory. `$PPID` in the command is no longer `run`.
`run --rm --no-namespace -- true` took 195 ms before and 198 ms after: medians of 21 alternating runs on a busy machine.

**Tests.** `TestKilledRunLeavesNoProcessOfAJobWithoutIsolation` and `TestRunEndsTheProcessesOfAKilledHelper`. `TestKilledRunAndHelperLeaveNoProcessOfAJobWithoutIsolation` is expected to fail.
Two tests that need a survivor now kill the helper too.
