# `remove-server` counts a dead voter's late message, and leaves the cluster with no quorum

A model tester killed a follower whose messages took 250 ms, and then removed the other follower. The removal succeeded.

**Cause.** Any message that arrived during the call counted as a sign of life, whenever it had been sent.

**Fix.** The call proposes an empty entry, and a majority of the remaining voters must acknowledge that. This also excludes a voter that answers
heartbeats while its disk is stalled. A voter that dies after its acknowledgement is an ordinary failure after the removal.

**Elsewhere.** A learner's promotion uses the same reachability, but also needs a recent match index.

**Cost.** One log entry, and up to 4 s before a rejection.

**Test.** `TestRemovalDoesNotCountAVoterThatAcknowledgesNothingNew`, which uses a stalled disk because that needs no race. The tester's reproduction passes.
