# Every fork with `--max-bytes` panicked in the daemon, and then failed with `lease_held`.

A model developer met it in an existing test, minutes after the change that caused it. No release has the fault.

**Cause.** The change that covers a workspace in each job before its attach wrapped `beforeAttach` in a closure. That function is nil for a layer with a volume of its own.

**Fix.** The closure checks for nil.

**Test.** `TestMountsReturnAfterTheirJournalAborts` failed before the fix.
