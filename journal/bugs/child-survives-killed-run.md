# A child of a job that is not isolated survives SIGKILL of `run`

This bug is open. It is the remainder of [job isolation](../job-isolation.md#three-earlier-caveats-tried-again), where such a child wrote into a later workspace in 4 of 4 runs with shared mounts.

**How it shows.** A job with `--no-isolation` starts a child in a session of its own, and `run` gets SIGKILL. The daemon removes the workspace, and the child runs on.

**Cause.** Only the command and its process group die with `run`. An isolated job has a PID namespace, whose end kills the rest.

**No fix was tried.** It needs a PID namespace or a cgroup for every job.

**Mitigation.** Stop `run` with SIGTERM, or keep the job isolated.

**Test.** `TestKilledRunLeavesNoProcessOfAJobWithoutIsolation` is expected to fail.
