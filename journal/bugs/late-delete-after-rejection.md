# A delayed `delete` committed after its repetition had been rejected, and deleted a new workspace of that name

**Found** by a model tester, with a proxy that delayed a host's open connections by 12 s. `delete job` gave `outcome_unknown`, its repetition `not_found`. The job then forked and saved `job`, and the first try arrived.

**Cause.** A rejection blocked only the tries of its own call of the control client. A user's repetition is a new call.

**Fix.** The catalog stores the index of the last rejection under the request id. Each command names the index that its caller knows, at first 0, and does not execute if the stored one is higher.
The error carries that index, and a caller that still waits sends the command again. A try from before the rejection cannot know it, and nobody waits for its reply.
This covers delete, selections, `set`, fork, mount, `suspend-gc`, `resume-gc` and `remove-host`.

| Option | Why not |
|---|---|
| Send these calls in the host's session | The repetition may go to another host |
| Record the rejection as the id's result | The API promises that a rejected id stays free, and a fork that waits for the store relies on it |
| Compare the time of the try with that of the rejection | It needs the clocks of two machines |

A call that its client still waits for, on another host, [needed a further rule](waiting-try-outlasts-rejection.md).

**Cost.** A rejected call writes one row, which expires like a result. Reusing a rejected id takes a second commit. Hosts of 0.2.0 send no index, and keep the old behaviour.

**Tests.** `TestDelayedTryHasNoEffectAfterARejectionOnAnotherHost` and `TestRejectionBlocksTheEarlierTriesOfEveryCall`. The tester's reproduction passes.
