# A slow mount succeeded although the replay of its workspace's restores had failed

A model developer found it by repeating the package's tests with the race detector under load: `TestFailedReplayLeavesAMountOnlyWithAnUnknownOutcome` failed in one of eight runs.

**Cause.** A new mount starts the task that resumes an interrupted restore, whose first try comes after 250 ms. The call that makes the mount normally runs the replay before that.
If the call stalled between the two, the task ran the replay. Its error went only to the log, and its warnings were lost.
The call then retried the replay, or found none left and succeeded. Without the replay's mtimes, a build can take a stale output for fresh.

The unreleased activation put a commit of the catalog into that interval, which made the stall likely. It has [since moved](failed-activation-leaves-mount.md), but a stall of any other step had the same effect.

**Fix.** The task waits until the call that made the mount has returned. It costs nothing.

**Not fixed.** After that call has given `outcome_unknown`, or after a restart of the worker, the task can still run the replay before a repetition of the call does, as it could before.

**Test.** `TestFailedReplayFailsASlowCall` stalls the call in that interval, and fails without the fix.
`TestRepeatedMountReportsAReplayThatFailedInTheBackground` shows the remainder after `outcome_unknown`, and is expected to fail. No fix of that was built.
