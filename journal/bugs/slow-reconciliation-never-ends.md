# A reconciliation whose reply took over 5 s never ended. Fixed.

A model tester gave a host 300 mounts with labels and patterns at their limits, and a link of 2 MB/s. 50 s after a partition its mounts were still read-only. The leader had served 10 reconciliations, and the host had discarded 99 MB.

**Cause.** The lease keeper gave a reconciliation 5 s, and the control client gave each try 5 s, whether or not the reply was arriving.

**Fix.** Both timeouts start again with each part of a successful reply. A leader that sends nothing still fails the try after 5 s. A timeout that doubles was the alternative: it discards the first replies, and then notices a hung leader late.

**Cost.** The leader no longer learns a deadline for this call, and relies on its cancellation. A late try is still rejected by its expected session. Other calls, listings among them, keep a fixed time for each try.

**Test.** `TestReconciliationLastsWhileItsReplyArrives`. In the reproduction the mounts are writable after 8 s, and 13 MB.
