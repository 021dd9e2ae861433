# With upgraded servers and a slow store, a host of release 0.2.0 could save no small checkpoint.

A model tester found this regression with GETs of 1.2 s.

**Cause.** The leader read each pack of such a host within 2 s, and rejected the publication after any error. The old host cannot wait longer than one try of a control call.

**A first fix** committed anyway, as release 0.2.0 did, and so [acknowledged missing packs](old-host-publishes-unconfirmed-pack.md).

**Fix.** The leader's read continues across the host's tries; that file describes it.

**Test.** `unconfirmed.TestPublicationOfTheEarlierReleaseOutlastsItsTriesOnASlowStore`.
