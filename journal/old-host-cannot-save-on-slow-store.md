# With upgraded servers and a slow store, a host of release 0.2.0 could save no small checkpoint.

A model tester found this regression with GETs of 1.2 s.

**Cause.** The leader read each pack of such a host within 2 s, and rejected the publication after any error. The old host cannot wait longer than one try of a control call.

**Fix.** Unless the leader has recently missed a pack or the marker, it commits and tells the host to keep its copy, as release 0.2.0 did. So an old host keeps its old, weaker guarantee
while the leader cannot read. Its staged packs are still dropped only after a successful read.

**Test.** `gc.TestHostOfTheEarlierReleaseKeepsItsCopyIfTheLeaderCannotRead`. The tester's reproduction passes.
