# Validating histories from separate machines

## Problem

The first run on 8 host machines left 324,740 records, and `tine-fault validate` never finished on them. It printed nothing, so the
read-back was suspected. The cause was the search: with its limit cut to 0.2 s, 40 of 1,387 workspaces timed out. Each could take a minute,
one after the other, and a timeout was reported under the same rule as a real violation.

Intervals of other machines are widened by 1 s to each side. A workspace takes its 25 checkpoints within seconds, so most of its up to
200 steps overlap. porcupine applies a publication, and finds out only at a read's return that this read needed the previous head. Before it takes
the publication back, it tries every subset of the steps in between. The guess that unknown outcomes were to blame was wrong: there were 12.

## Options

| Option | Why not, or result |
|---|---|
| A smaller `--clock-tolerance` | It claims more about the clocks than is known, and only moves the limit |
| Leave out reads | Reads are what catches a stale head |
| A search of our own | It would replace a well-tested checker by an untested one |
| Refuse dead ends in the model | Chosen. All 1,387 workspaces are decided, and the whole validation takes 8 s |

A head never moves back, a deletion is final, and a mount acquires once. So a transition is a dead end if a mandatory step that is still pending needs
the head, the holder or the workspace that it removes. Equal reads are also taken in the order of their calls, which bounds the search of an illegal
history. Both only remove transitions, so neither can turn a violation into a pass. `TestCheckAgreesWithTheExhaustiveSearch` compares the verdicts
with and without them on 10,000 histories, of which over 2,000 are legal and over 2,000 illegal.

Workspaces are now searched in parallel under one deadline. A timeout, and a read-back that did not end, are `NOT CHECKED`, which fails the run.

## What those histories show

They have 23,300 acknowledged checkpoints, from a build before f452ff3. Their read-back was lost with the machines, so **durability is not checked**.
They have no record of faults, so `served-reads` and `outage` are not either.

| Rule | Violations | Explanation |
|---|---|---|
| `linearizable`, `content`, `local-changes`, `refused-call`, `grace-deadline` | 0 | |
| `single-history` | 20 | All come from 7 answers of `status` after a restart, in which a mount gave an epoch below its own. That is the bug that f452ff3 fixed. The rule that no two mounts share an epoch is new; the old rules missed it here |
| `progress` | 12 | The 6 clients each of the two hosts whose disks stayed unusable after a power loss. Their calls were sent while the store was down, and no daemon answered again |

30 cold reads and 71 scans got `EIO`, each after 30 to 42 s, in the minutes in which the store was down. That is the documented bound. No read gave a wrong byte.

Later runs on separate machines had both the read-back and a record of faults; see [the third check](fault-suite.md#on-separate-machines).
