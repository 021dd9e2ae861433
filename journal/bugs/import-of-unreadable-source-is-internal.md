# The import of a mount whose base was lost failed as `internal`, with no cause

A model tester saw this. The message was `file "big2": pread: input/output error`, which reads like a fault of Tine's. Nothing was saved, which is right.

**Cause.** The import reads the mount like any directory, and the kernel passes on only `EIO`. That error had no class.

**Fix.** `EIO` from a source's files or directories is `failed_precondition`. The message names a failing disk, a store outage and lost data, since the import cannot tell them apart.
It is not `corrupt`, which would make the import read its source a second time.

**Test.** `TestImportOfAMountWithUnreadableDataNamesTheCause`.
