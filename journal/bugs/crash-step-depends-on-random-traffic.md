# `TestCrashAtEveryStep` waited for a rescue that the traffic did not send

CI failed under the race detector with `worker-crash-at-rescue-after-lease on host1: the traffic did not reach the step within 1m30s`, and no violation.

**Cause.** The test was wrong. A client rescues only a fenced mount, and then in 70% of the cases. A mount is fenced only by a takeover, which is 10% of the
choices of a client without a mount, and must hit that one host. The failed run had 85 mounts in 176 s, and one rescue in the whole cluster, which succeeded.
No rescue had failed or was unresolved, so the daemon had not been asked.

| Option | Verdict |
|---|---|
| A longer timeout, or more takeovers | It changes the limit or the workload of every test, and remains chance |
| The fault sends the call itself | The call would be in no history, so nothing would check what the crash did to it |
| **The fault requests the call from the host's recorder** | Chosen. One client repeats that call, after an edit, and the others continue at random. For a rescue, a client of each other host mounts the workspace by force |

The random traffic keeps the first 2 s, so most crashes hit the same calls as before. Each row is one run of the 75 crashes, on a 32-core VM at a load of 90 to 400.

| Traffic | Median wait for a step | Longest but for the rescue | The three rescues |
|---|---|---|---|
| Before, with the race detector | 0.3 s | 2.9 s | 0.6, 7.0 and 16.1 s |
| After, without it | 0.2 s | 2.8 s | 3.1, 3.1 and 3.6 s |
| Requests alone, with it: no random restore, takeover, rescue or discard, and no delay | 0.8 s | 2.0 s | 6.7, 6.7 and 14.0 s |

The last row shows that no step needs chance. A rescue is slow there because the hosts that must take the workspace are crashing at their own steps.

## The other counts

Six tests required a count after a fixed duration: a fault of one kind, a compaction, a rejected late write or a mount of a staged head. A slow machine draws fewer faults and
completes fewer calls; one run had 2 compactions. `scenario.RepeatUntil` now adds up to five rounds to the same history until the count is reached. A violation in any round
fails the test. "A compaction within 20 s" has thus become "within six rounds", which is coverage and no promise. A model that had not written the change found each check as strict as before.

| Left to chance | Why |
|---|---|
| `TestCatalogRestoreUnderLoad` requires a rescue | The restore fences all of up to 12 mounts, and each is rescued in 70% of the cases |
| `TestChecksCatchBugs`, `TestChecksCatchStagingBugs` | They must show that the ordinary traffic finds each bug, so they are not directed. Each has five runs |

In four repetitions of those two tests, a deliberate bug was found by the first run in 21 of 28 cases, in the second in 6, and in the third in 1.
After the change, three runs of `TestCrashAtEveryStep` with the race detector reached all 225 steps, the slowest after 13.6 s.
