# The return of a fleet in which every host has lapsed

## Problem

The outage scenario stops the servers, so nothing lapses and hosts only renew. The `lapsed` scenario pauses 1,000 simulated hosts until the leader has logged
1,000 lapses, kills all servers, and starts them again. 100,000 mounts then need new epochs, from cold caches and beside a backlog of about 27,000 checkpoints.
The target is 10 s from the servers' start.

## Steps

Three real servers on a 32-core VM that ran nothing else, but whose CPUs waited for their host: 4 to 186 s a round in the first three rows, and 101 to 1,921 s in the last two.

| Variant | Median host, s | Last host, s | Failed checkpoints |
|---|---|---|---|
| Before (`d73b555`) | 6.6, 7.2, 6.4 | 9.6, 10.2, 8.6 | 62% |
| No peer list for a host that must reconcile (`ed8f5cf`) | 6.7, 7.5, 6.7 | 9.5, 9.5, 9.5 | 62% |
| 128 reconciliations at once instead of 16 (`65205e0`) | 6.9, 9.1, 5.6 | 9.7, 10.8, 8.3 | 62% |
| **Calls wait once the deadline has passed** (`86a10b8`) | 9.4, 6.0, 4.4 | p99 11.1, 7.6, 9.6 | 38%, 5%, 5% |
| The same with 16 reconciliations | failed, 7.3, 7.3 | failed, 11.4, 10.9 | 16%, 13% |

No lease was lost in a run that finished. In the first round of the last two rows the VM was starved (981 and 1,921 s): three hosts passed their grace window before
any fault in one run, and the other did not finish its setup. In the 9.6 s run one host passed its deadline twice; the p99 was 6.3 s.

The first two changes were guesses from reading, and gained nothing by themselves. The peer list stays because real hosts, unlike simulated ones, have addresses, so
each version is 1,000 entries for each of 1,000 hosts.

Counting the leader's calls each second found the cause. In the first 5 s it committed 23 reconciliations and refused 12,000 publications of dead sessions, each
through the log. A host reconciles only after its calls in flight have ended, and a host that was paused has seen no renewal fail. It does know that its deadline has
passed, so its calls now wait for the next renewal. Only then does the higher limit on reconciliations pay.

## Bottleneck

The single applier. On a loaded machine it spent 2.5 s applying the log again after the kill, and about 4 s on 1,000 reconciliations, each of which reads and
rewrites 100 workspace rows from a cold cache. With a warm cache they take 1.1 to 2.2 s, which is the floor of this design. Deriving an epoch from the host's
session would remove those writes, but changes the stored format.
