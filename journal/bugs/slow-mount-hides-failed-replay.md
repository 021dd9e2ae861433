# A slow mount succeeded although the replay of its workspace's restores had failed

A model developer found it by repeating the package's tests with the race detector under load: `TestFailedReplayLeavesAMountOnlyWithAnUnknownOutcome` failed in one of eight runs.

**Cause.** A new mount starts the task that resumes an interrupted restore, whose first try comes after 250 ms. The call that makes the mount normally runs the replay before that.
If the call stalled between the two, the task ran the replay. Its error went only to the log, and its warnings were lost.
The call then retried the replay, or found none left and succeeded. Without the replay's mtimes, a build can take a stale output for fresh.

The unreleased activation put a commit of the catalog into that interval, which made the stall likely. It has [since moved](failed-activation-leaves-mount.md), but a stall of any other step had the same effect.

**First fix.** The task waits until the call that made the mount has returned. After that call had given `outcome_unknown`, or after a restart of the worker, the task could still fail unseen before a repetition.

**Fix.** The record says whether the dropped intent had failed, in the same write that drops it. While no call has returned the mount, a repetition runs such a replay again, and removes the unchanged mount if it fails for good.

| Option | Why it was not taken |
|---|---|
| Leave the replay to the repetition | A mount whose call is never repeated could save no checkpoint |
| Store the error, and return it | The cause may have passed, and a stored error loses its class. A replay changes no content, so it can simply start over |

**Tests.** `TestFailedReplayFailsASlowCall` fails without the first fix, and `TestRepeatedMountReportsAReplayThatFailedInTheBackground` without the second.
