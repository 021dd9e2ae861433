# A restore beyond the inode limit could succeed, and leave the mount read-only

`TestRestoreBeyondTheInodeLimitIsRejected` failed in a run with [random sleeps in the daemons](../ci-phases.md#the-fourth-round). It restores 30,000 files into a layer with a limit of 16,384.

**Cause.** Periodic walks enforce the limit of a layer in the shared volume, and the restore relied on their `ENOSPC`. The first walk that found the layer over its limit counted 24,883 inodes,
and ended after the last creation. The restore succeeded. That count is also over one and a half times the limit, so the mount turned read-only, which a rollback would not have undone.

**Fix.** The plan counts the entries that no graft provides and that are no hard links. It rejects the restore if they exceed the free inodes, plus those that it frees, plus 1,024.
A smaller restore does not walk the layer for this. One that is over the limit by less, or only in bytes, still depends on the walks.

A check after staging was not built: it would be exact, but the overshoot would have happened by then.
