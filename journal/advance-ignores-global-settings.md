# An advance ignores git's global and included configuration, so with `core.autocrlf=true` there it writes other line ends than `git checkout`

**Found** by the model that made an advance reject such settings in `.git/config`. A test confirms it for the global file.

**Cause.** An advance is computed from two snapshots, and forks on any host share the result. A job's `HOME`, environment and container are in neither snapshot.

**Open.** No fix was built. The caller's configuration need not be the job's, so reading it proves nothing.
Rejecting every repository with an `include` would stop those that only include credentials, and would still miss the global file.

**Test**, expected to fail: `TestAdvanceAppliesAGlobalConversionOrIsRejected`.
