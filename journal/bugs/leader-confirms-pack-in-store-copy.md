# If a host and the leader both reached a copy of the store that has the marker, a checkpoint was acknowledged that only the copy held.

The model that wrote [the read-back](../read-back.md) noted this, and a model tester wrote the test. The leader reported the pack as stored, although both followers used the original, which lacked it.
The checkpoint was corrupt once the endpoints led to the original again.

**Cause.** A flushed pack needed a majority of the voters, but a host's pack only the leader. The copy's marker equals the original's.

**Fix.** While the leader reads its byte of a pack, it has enough other voters for a majority do the same. A leader that they contradict fails the confirmation, and then [resigns](leader-cut-from-store-never-flushes.md).
A copy that most servers reach is the store, as after a move.

The flusher's way to ask voters did not suit a call that a checkpoint waits for. It chose at random, and asked a spare after a fixed 250 ms: one dead follower would have delayed half of all uploads,
and an overloaded store would have got a further GET for each pack. It now asks the voters that failed longest ago, a spare at once after an error, and otherwise after a delay that follows their latency.

**Rejected by reasoning.** One probe of the leader for many packs proves nothing if an endpoint changes between the two, or if only one of the leader's endpoints leads to the copy.

**Cost.** One more GET for each pack with three servers, and two with five; see [the load](confirmation-load.md). An upload needs a majority of the servers to reach the store.

**Tests.** `gc.TestLeaderOnACopyOfTheStoreConfirmsNoPack`, which was expected to fail, and `manager.TestVotersThatFailOrHangDelayOnlyOneCheck`.
