# The rejoin guard

## Problem

Prototype result: A and B acknowledge a write while C is down; A dies; B returns on an old disk; C returns. B and C elect a leader
without the write, in hashicorp/raft and in etcd alike. A replica cannot tell that its disk is old, so every start must restore two
promises: the highest term in which it voted or acknowledged, and the entries that it acknowledged.

## Options, in the order tried

Each rejected one is a mutant in `spec/rejoin.pml` that loses an entry or elects two leaders.

| Option | Result |
|---|---|
| Take the term from any leader, and catch up | A deposed leader and the forgetful replica make a quorum (`ADMIT_BEFORE_COMMIT`) |
| **With a leader:** it first commits a barrier entry while the replica is silent | Holds. The quorum excludes the replica, and its members refuse every candidate that holds a forgotten vote, because that candidate's log predates the barrier |
| Without a leader: compare a majority, counting oneself | The original loss (`COUNT_OWN_REPORT`) |
| Compare a majority plus one | Holds for three replicas, **fails for five** (`SKIP_FENCE`): the leader holds the forgotten acknowledgement, the three witnesses report logs without the entry, and then one of them acknowledges it |
| The witnesses first move one term ahead | Two leaders in that term (`FENCE_ONE_TERM`): a candidate is one term ahead of its voters, and may hold the forgotten vote |
| **Without a leader:** they move two terms ahead, then report their logs | Holds |

Two terms suffice only if no candidate is further ahead. Raft's pre-vote does not promise that, because it leaves the voter's term
alone. So a pre-vote for term t now raises the voter to t-1. That rule rests on this argument and a unit test. Removing it broke
nothing in searches of up to 12 million states and three campaigns; the counterexample that I expect needs four.

I did not build two others. Vectors of incarnations on every vote would replace the fence, but must be stored and sent with each
message. A new Raft id for each start needs a quorum for the membership change, which a restart of all servers does not have.

A first start gets no exemption. A "freshly bootstrapped" mark would be copied with the disk, and the copy would vote with an empty
history. So the first start needs a majority plus one too. It took under 100 ms after the last server's start in the tests' logs.

## Evidence

| Check | Size | Result |
|---|---|---|
| spin, 3 replicas, 4 campaigns | 4.8M states | no violation |
| spin, 5 replicas, 2 campaigns | 26M states | no violation |
| Simulation of the real code, 4,000 seeds each for 3 and 5 replicas | 147,687 old or empty disks, 95,051 leaders, 3.4M entries | no loss, no stale read, recovery every time |
| The same without the guard | | a violation at seed 0, for both sizes |
| Whole nodes, 500 faults each for 3 and 5 servers | 117,525 calls | linearizable |

## Mistakes

- My first five-replica model passed without the fence at one campaign, and with a fence of one term at two. It lacked two Raft
  steps: a refusal raises the term, and a leader may step down and campaign again. Only the surviving mutants showed that.
- The full five-replica search then reported two leaders in the correct protocol. The trail showed a candidate that kept its votes
  after an append from the leader of its own term. Raft demotes it; the model now does too.
- The state has no write-ahead log, so after a power loss all servers could remember a removed server, and wait for it forever.
  The state is now flushed after each membership change.

## Cost and limits

- Three servers cannot restart one while another is down. That follows from tolerating an old disk, whatever the mechanism.
- A recovery without a leader ends the current term. With a leader, a rejoin costs one empty entry and no election.
- A disk from a time when its server was the only voter has nobody to ask. It listens for up to one election timeout, which is
  a mitigation and no proof.
