# A fork that waited for staged packs could wait without a bound, ignore signals, or fail after a crash

A model tester showed these in [the fix that lets forks wait while staged packs drain](forks-fail-while-store-drains.md). Nothing was lost.
That fix stays, because the failure that it removed needed only a slow store.

| Case | Result | Cause | Fix |
|---|---|---|---|
| The store keeps rejecting one pack, and the job goes on saving. A regression | With a timeout of 60 s, three of eight calls took 183 s, 378 s and over 401 s | The count of staged packs includes those of later checkpoints, so it rises and falls. Each repetition started a new minimum, and took a fall for progress | Only the leader decides what is progress, since its wait spans the repetitions: the workspace's oldest staged pack is stored, or one that was staged before the wait |
| `run` without `--wait` gets SIGINT or SIGTERM. A regression | It exited only when the fork ended, and left its workspace | Only a fork with `--wait` could be interrupted | A signal ends the repetitions |
| The worker is killed during the wait | `outcome_unknown` at the timeout, although packs drained | Only `unavailable` extended the deadline | `outcome_unknown` does too, under the same request id. A later `unavailable` does not replace it |

**Failed attempt.** The first version counted only the leader's own flushes and the oldest pack. A fork then failed at 12 s while the count fell from 84 to 82, because the host stores its packs in any order.
Counting the packs up to the awaited checkpoint was not built: a fork of a moving head would still have had no bound.

**Cost.** A signal does not cancel the running attempt, which could leave a mount with no process, so `run` can take `--timeout` to exit. Each poll reads up to 128 rows of staged packs.
At 16 requests a second the first flush took 9 s to over 12 s on a loaded machine, so the tester's fork with a timeout of 12 s still fails in those runs in which no pack is stored in time.

**Tests.** `TestFlushOfALaterCheckpointIsNoProgress`, `TestWaitAdvancesOnlyWithEarlierPacksOrItsWorkspacesOldest`, `TestInterruptedForkIsNotRepeated` and `TestForkWithAnUnknownOutcomeIsRepeatedWhileItAdvances`.
With the tester's stuck pack and a timeout of 20 s, all eight calls end after 20 to 23 s.
