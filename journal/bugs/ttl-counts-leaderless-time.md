# An outage of the control service counted toward `--ttl` if the same process led afterwards

A model tester stopped both followers for longer than a workspace's TTL. The first collection after their return deleted it.

**Cause.** Steady time advanced by the difference between two uptimes of one process, whatever lay between them.

**Fix.** A leader's clock runs for at most 2 s beyond the last time that a quorum followed it. Every commit confirms that, and so does the check of the leases, once a second.
A clock id for each term would have missed a paused single server, which keeps its term.

**Cost.** Up to 2 s of each outage still count. Ages grow more slowly while a commit takes over 2 s.

**Test.** `TestOutageUnderOneLeaderAddsNoAge`.
