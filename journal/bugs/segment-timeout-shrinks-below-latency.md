# The backups' log fell over ten seconds behind on a store with a high latency

A model tester saw a lag of 10 to 12 s again and again at 0.8 s a request, and 16 s at 1.3 s, with no fault. It ran no restore.

**Cause.** A segment takes four requests in series. Its timeout doubled after a failure, and shrank by a quarter after each success, down to 3 s. So on such a store every few segments timed out and were written again.

**Fix.** The timeout stays at twice the last segment's duration or more.

**Cost.** After a slow segment, a lost request is noticed later.

**Limit.** A change can wait for the running segment and then for its own, so a store that needs over about 1.1 s a request still exceeds ten seconds. That is arithmetic; the tester's run was not repeated.

**Test.** `TestSteadilySlowStoreTimesOutOnlyOneSegment`.
