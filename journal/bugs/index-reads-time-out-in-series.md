# In a store outage, concurrent reads of `.git/index` failed one after another

Found by a model tester. Six threads read an uncached index in a fork that root does not own. Two failed at 26 and 51 s, and four still waited at 60 s.

**Cause.** One read at a time computes the index's patch, and each waiter then began again with a whole timeout.

**Fix.** A read that has waited for a computation gets its error, unless that came from the cancellation of the computing read. All six now fail at 26 s.

**Not changed.** A computation holds one of 8 slots while it waits for the store, because the slots bound its buffers. From reading, more than 8 different uncached indexes in one outage can so delay the first read of another.

**Test.** `TestConcurrentReadsOfAnIndexFailAfterOneTimeout` takes 150 s of virtual time without the fix, and 25 s with it.
