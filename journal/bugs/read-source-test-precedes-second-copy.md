# A test expected an importer to have its import in its disk cache before the second copy had been made

`TestStatusShowsEachMountsOwnReadsBySource` failed in a full run under the race detector: 4,019,568 bytes came from `disk_cache`, and it expected 4 MiB.

**Wrong guess.** The read follows `host upgrade`, so the first suspect was a worker that serves reads before it has registered the mount's meter. But `host upgrade` returns only after recovery.

**Cause.** With the other sources in its message, the test failed 7 of 40 times on a loaded machine, and each time `peer` had the missing bytes. `status` was right.
An import waits for one copy of each stripe. The owners make the second in the background, and the test had only assumed that this was done.

**Fix.** The test waits for two copies first, as those of residency do. Its assertions are unchanged. It then passed 56 of 56 times under the race detector, at a load of over 100 on 32 cores.
