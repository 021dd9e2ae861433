# In a store outage, the first lookup of a hard link gives `EIO` although its own data is cached

A model that reviewed [the count of a link's names](excluded-hard-link-has-wrong-count.md) found this. Release 0.2.0 read the file. It needs a snapshot that the host first mounts during the outage, or just before it,
and a directory with any hard link that no cache has.

**Cause.** The lookup must return `st_nlink`, and the stored count can be wrong. The true count needs every directory that has a hard link.

**Attempt.** A lookup that falls back to the stored count was built. The read then works, but the test's file has `st_nlink` 3 with two names. Overlayfs keeps that first count,
and one that is too low makes it delete a written copy while a name remains. An error is better than that loss, so the fallback was taken out.

**Why no reader can fix it.** Two snapshots with different counts can differ only in a directory that is not cached. A flag for "all stored counts are right" would need a new node format, and would help no stored snapshot.

**Test**, expected to fail: `TestCachedHardLinkIsReadInAnOutage`.
