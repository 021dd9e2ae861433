# The scrub took a corrupt pack of 0.3.0 for intact, and the intact one for damaged.

A model tester flipped a byte of a pack, upgraded, and ran `tine verify --all` after the first pass. The next check of the suspects cleared the report, and an import of the source returned the corrupt head with no warning.
With the good pack put back, it stayed damaged for good.

**Cause.** A pack of 0.3.0 has no checksum, so the scrub derives one from its first read. It then trusted that like a writer's.

**Fix.** The row says that its checksum is derived, and a report deletes such a checksum. A suspect that has none, or does not match a derived one, is decided by its objects:
one trace for each workspace reads what the held checkpoints need of those packs. With no bad object the pack is intact and gets the present checksum. With one it is damaged, and is not traced again until its bytes change.
A trace that meets a bad node proves nothing about the other packs, which stay suspect. The catalog ignores an intact result that began before a report.

**Rejected.** Keeping the pack reported for good would make each later import read it, and never end the alert. Verifying every old pack in the first pass would read all trees.

**Cost.** One field in the rows of old packs. A report of such a pack costs a trace of its workspace and the dependents, within `scrub_rate`. Packs with a writer's checksum are unaffected.

**Tests.** `gc.TestReportedOldPackIsDamagedUntilItIsPutBack` and `gc.TestOldPackThatIsPutBackWithoutAReportIsIntact`, which time out without the fix, and `gc.TestIntactOldPackSurvivesAFalseReport`.
