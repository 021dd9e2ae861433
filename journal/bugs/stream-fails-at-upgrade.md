# `diff --patch` and `export -` failed when the worker was replaced

A model tester ran `host upgrade` under both, and got `unavailable` with partial output, although the manual says that the client repeats a call. 0.2.0 has the bug too.

**Cause.** Streams did not use the client's retries.

**Fix.** They do now. A repeated stream skips the bytes that were already written, if their hash is the same. So the output is exactly that of the last try, and a ref that has moved in the written part gives `unavailable`.
Repeating with resolved refs would avoid that error, but the stream does not report them.

**The same mistake.** The 5 s for retries counted from a call's first broken connection, so a long call ended at a second replacement. A try that ran for a while now starts a new period, at most twice, since the call may be what kills the worker.

**Tests.** `TestBrokenStreamContinuesOnlyWithTheSameStart` and `TestLongCallOutlastsASecondBrokenConnection`.
