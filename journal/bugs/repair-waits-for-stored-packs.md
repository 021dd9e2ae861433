# A server that crashed in a store outage repaired no staged pack for minutes.

A model tester killed a follower while the store was paused. It was still `repairing` after 200 s, with one staged pack of 2 KB that both other servers had.

**Cause.** The fetcher listed the staged packs before the log was replayed. Forty of them had been stored and dropped since, so each fetch waited 20 s for the store, and held the window of 1 MiB.

**Fix.** The fetcher starts once the replica has applied its own registration. Each fetch also reads the pack's row again after its wait for the window.

**Test.** `gc.TestServerWithOldStateDoesNotFetchPacksThatAreStored`. The tester's reproduction passes.
