# `cluster restore` called an outage of the store `corrupt`. Fixed.

A model tester answered the GET of a backup's first part with 503. The restore gave `corrupt` and exit status 1, so a script would have gone on to an older backup.

**Cause.** Every error while reading a header of the archive was classed as corruption.

**Fix.** The reader keeps an `unavailable` of its source. That came with [the same mistake in the index's scanner](closed-connection-leaves-index-unpatched.md).

**Test.** `TestFailedDownloadIsNoCorruptArchive`. The tester's reproduction now gets `unavailable` and exit status 3.
