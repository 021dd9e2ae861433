# A `cluster backup` that waited for a slow or full store reported that the control service was unavailable

**Found** by a model tester, twice.

**Cause.** The wait for the store ends after 55 s, below the default timeout. But the call may first wait for a scheduled backup, or have a shorter timeout, and the client then gave up with no reply.

**Fix.** The leader ends the backup up to 2 s before the call's deadline, and says what it was waiting for.

**Test.** `TestBackupThatWaitsDoesNotReportAnOutageOfTheControlService`.
