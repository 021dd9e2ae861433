# In a store outage, reads waited for minutes behind a queue of pack loads

Found by a model tester. With the store paused in a cold storm, 20 reads of different packs failed in groups, at 26 and 49 s, and 12 still waited at 60 s.

**Cause.** A loader runs two loads at once, and a load's timeout began only when it left the queue.

**Fix.** When a load fails and the store has served the host nothing for 2 s, every queued load that a read waits for ends with that error. All 20 reads now fail within 26 s.
A timeout for each waiter was rejected, because a slow store that makes progress must not fail a read.

That fix [failed reads of healthy packs](hung-packs-fail-other-reads.md), and was replaced by a timeout for each waiter that runs only while the store serves the host nothing.

**Test.** `TestOutageFailsTheReadsOfQueuedLoadsAfterOneTimeout` takes 249 s of virtual time without the fix.
