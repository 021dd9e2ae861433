# `cluster status` shows a server that has just restarted on an empty disk as a follower

A model tester's script replaced one disk after another, waiting for `follower` as the runbook says. With staging off it emptied two at once, and the cluster
had no leader.

**Cause.** The messages of the previous process counted for two election timeouts, and the rejoin phase was not considered.

**Fix.** The leader forgets a member's last contact when its connection closes. A server polls until it is active, so the leader reports `rejoining` from a
poll until the member has responded for five poll intervals without one.

**Cost.** `follower` appears 0.2 s later.

**Test.** `TestRestartedMemberIsRejoiningUntilItIsActive`. The tester's reproduction passes.
