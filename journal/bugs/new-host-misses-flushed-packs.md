# After a catalog restore, a new host reported intact checkpoints as corrupt

With random delays at the failpoints, `TestCatalogRestoreUnderLoad` failed in 5 of 84 runs: `verify --all` on a wiped host said that the store lacked two to six packs.

**Wrong guesses.** All of those packs had been staged at the backup, so I suspected the audit, and then the collector. A copy of the catalog showed that each had been flushed, and recorded under the restored catalog's first key number.

**Cause.** A restored catalog flushes from a new base of key numbers, and a host learns the bases when it reconciles. `verify` needs no session, and began within the 100 ms before that.
The reader tried every number that it knew, and took the misses for proof. By reading, a running host has the same window between a restore and its next renewal.
The search of a bundle already listed the store for unknown numbers, but that of a pack's own keys did not.

**Fix.** Both list the store before they report a pack as missing.

**Cost.** One LIST for a pack that is missing, after at least 33 GETs.

**Limit.** A host whose credentials may not list still has the window.

**Test.** `TestPackIsFoundUnderABaseThatTheReaderHasNotLearned`. The fault test then passed 84 of 84 runs with the same delays, and with [its checker repaired](checker-reports-undone-call.md).

The LIST failed `TestUnmountOnADrainingHostChecksAllPacksInASlowStore`. Its fake store had delayed all 33 probes, so the check timed out, and then answered the cancelled requests with misses, on which the test passed.
The fake now lets the probes miss at once, and returns no miss after a cancellation.
