# A pack that was staged at a recovery takes 71 requests for each cold read

**Open.** A model tester found it. The bytes are right.

**How it shows.** After `cluster recover` in a store outage, reading 20 small files took 1,420 GETs and 5 to 10 s, at a latency of 25 ms. Without the recovery it took 51 GETs and 0.3 s. By reading, each further recovery adds 32 GETs to such a pack.

**Cause.** The pack's id names a bundle, but the recovered catalog flushes it under its own key, with the number after its flush base. `findPack` tries only the own key 0 early. The others follow the serial pass over the 32 bundle numbers of every base.

**Attempt.** No fix was built. Any key that has the pack may serve the read, and only the proof of a miss needs the order, so `tryLikelyObjects` could try the first own key of each base.
That adds a request for each base to the read of a pack that has moved within its bundle, and to each miss. That cost has not been measured.

**Test.** `TestPackThatARecoveryHasFlushedCostsFewRequests`, marked as expected to fail.
