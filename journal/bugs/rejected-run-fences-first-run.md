# A repeated `run --request-id` on another host was rejected only after it had taken an expired lease, so the first run was fenced and neither saved

A model tester found this by cutting off the first run's host until its lease expired. The first run exited with 125, and its files needed `tine rescue`.

**Cause.** `run` [claims its request id](repeated-run-executes-twice.md) after its fork, and a repeated fork mounts the workspace again.

**Fix.** The command by which a repeated fork takes the lease names the fork's request id. The catalog rejects it if a run has claimed that id.

That first hid the `invalid_argument` for a repetition with `--rm` of a run that had saved, which was decided after the lease. The rejection now carries the head for that check.

**Rejected.** The claim cannot come first, because it is an update of the workspace that the fork creates and may name. A lookup before the fork would have needed a new call of the daemon, and left a gap.

**Cost.** None for a first try. A plain `fork` that repeats the request id of a run whose command has started gives `already_exists` too.

**Test.** `TestRejectedRepetitionOfARunLeavesTheFirstItsLease`.
