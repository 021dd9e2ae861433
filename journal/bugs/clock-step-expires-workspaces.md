# A forward step of the leader's clock deleted `--ttl` workspaces early

**Found** by a model reviewer, by reading. There is no reproduction on unchanged programs, since that would need a step of the machine's clock. A failpoint that adds a year to the leader's wall clock shows it.

**Cause.** An age was the difference between the wall times of two commands. `delete --older-than` and `cluster remove-host --lapsed-for` did the same.

**Fix.** Each command carries the leader's uptime and a random id of its process. The catalog keeps a steady time, which advances by the difference between two uptimes of one process, and not at all between two processes.
All three ages use it, and so does `list --older-than`, so that it previews a deletion. Steady time starts at the wall time of the first such command. The rows and the expiry index of 0.2.0 are then valid as they are.

| Option | Why not |
|---|---|
| Limit the speed of the wall clock, as for request ids | It still expires early, only less so |
| Start the steady time at 0, and require both clocks | Every age would restart at the upgrade |
| Count the wall time between two leaders | A new leader with a wrong clock cannot be told from a long outage |

**Cost.** Format version 3. Time with no leader does not count, nor the idle time around a change of leader, which is up to 20 s. After a downtime a workspace is younger than its `updated_at` suggests.
The rows of hosts with no mount still expire by the wall clock; they hold no data.

**Tests.** `TestStepOfTheLeadersClockDeletesNothing`, `TestStepOfTheWallClockChangesNoAge`, `TestReorderedCommandsCountNoIntervalTwice` and `TestAgeFromVersion2ContinuesAfterTheUpgrade`.
