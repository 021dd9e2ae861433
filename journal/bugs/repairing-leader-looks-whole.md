# A leader that lacked staged packs looked whole in `cluster status`

**Found** by a model reviewer, by reading. A server with an empty disk can win an election before it has fetched the staged packs. Its state was then `leader`, so the operator could replace the disk with the last copy.

**Cause.** Only a follower's state was replaced by `repairing`. The leader's health check already failed.

**Fix.** The leader's state is `repairing` too. `leader_name` still names it.

**Cost.** A script that finds the leader by its state misses it meanwhile. Two tests did so, and now use the name.

**Test.** `TestLeaderThatLacksAStagedPackIsRepairing`.
