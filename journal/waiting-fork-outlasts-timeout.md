# A fork that waits for staged packs can wait without a bound, ignore signals, or fail after a crash

**Open, with no test and no attempt.** A model tester showed these in [the fix that lets forks wait while staged packs drain](forks-fail-while-store-drains.md). Nothing is lost.
That fix stays, because the failure that it removed needed only a slow store.

| Case | Result | Cause |
|---|---|---|
| The store keeps rejecting one pack, and the job goes on saving. A regression | With a timeout of 60 s, three of eight calls took 183 s, 378 s and over 401 s | The count of staged packs includes those of later checkpoints, so it rises and falls. Each repetition starts a new minimum, and takes a fall for progress |
| `run` without `--wait` gets SIGINT or SIGTERM. A regression | It exits only when the fork ends, and leaves its workspace | Only a fork with `--wait` can be interrupted |
| The worker is killed during the wait | `outcome_unknown` at the timeout, although packs drain | Only `unavailable` extends the deadline |

The tester proposes to count only the packs up to the awaited checkpoint, to end the repetitions at a signal, and to extend `outcome_unknown` too.
