# After a restore, half of a pack cleared the `corrupt` mark for good

**Found** by a model tester. The operator put the packs of a corrupt checkpoint back, and the copy of one stopped halfway. The mark went, a fork succeeded, and `verify` failed for the fork's acknowledged checkpoint.

**Cause.** The audit read byte 0 of each pack, and took an empty reply for a success too. One read stood for all packs in an object of a bundle. An intact result is final.

**Fix.** The audit reads the last byte that the pack's row records. An object of a bundle answers only for the packs that end within the length read so far, and a short one starts the search for a moved copy.
A pack that the leader has found missing or short must also match its CRC-32C, since a copy can reach its final size before its final bytes.

**Wrong guesses.** With only the last byte, the tester's script still failed. It copies all packs again for each try, so it truncates a pack that an earlier, failed audit had cached as present.
Each audit now reads the last byte of a once lost pack again. And a trace ends at its first missing pack, so at first only the root's pack counted as lost. The survey now reports all that it misses.

**The same mistake elsewhere.** The collector read byte 0 of a bundle's recorded object before it deleted an orphan with the same packs. So it deleted the only whole copy beside a truncated one. It now reads the last byte.

**Cost.** Nothing for an intact store. A pack that is put back is read once in full before its checkpoints can be forked.

**Limits.** The lost packs are known only in the leader's memory, up to 262,144. A leader that takes over after the audit checks a pack that it never saw missing by its size alone, and leaves its bytes to the scrub.

**Tests.** `TestAuditRejectsAPackThatIsPutBackInPart`, `TestAuditOfATruncatedBundleNamesTheCheckpointsPastItsEnd` and `TestOrphanStaysWhileTheRecordedObjectIsTruncated`.
