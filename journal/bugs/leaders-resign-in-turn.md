# Starved servers resigned in turn, and then none campaigned

Found in the logs of a failed CI run, on a virtual machine that got about 60% of its processors' time, and repeated with seven fault clusters on seven processors.
No fault had been injected. One cluster reached term 126 in seven minutes, and was often without a leader for 5 s. Calls were `unavailable`, and mounts turned read-only. No history had a wrong answer.

**Cause.** [A leader resigns](../leader-failover.md#a-paused-or-slow-leader) if it is often paused and a majority is not. That assumed that pauses belong to a machine.
Under a CPU quota, or a scheduler that divides time equally among processes, only the busy server waits, so the pauses follow the leadership.
Each of three leaders resigned after about 1.4 s. A server that has resigned does not campaign for 8 s, so after the third nobody did, until the first one's 8 s had ended.

**Fix.** A server that has resigned for its pauses reports itself as paused for a minute. Its successor then sees no healthy majority, and stays. Of five servers, two can resign.
Servers also resign for a slow disk or a lost store. So any server that sees its leader resign now campaigns after at most one more election timeout.

**Not chosen.** A minimum time in office would not end the rotation, only slow it.

**Cost.** Of three servers, a second one that is really slow within that minute leads for the rest of it. Two of three are then slow anyway.

**Tests.** `TestLeaderThatRunsATenthOfTheTimeResigns` goes on pausing each leader: without the fix all three resigned, in 3 of 3 runs.
`TestLeaderIsElectedAfterEveryServerHasResigned` took 385 ticks without it, and allows 80.
