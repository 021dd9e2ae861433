# A mount whose lease had expired stays fenced if its host returns during an import into that workspace, even if the import then fails as `unavailable`

**Found** by the model that made [a failed import return the lease](failed-import-fences-lapsed-mount.md). The mount keeps its changes, and `tine rescue` saves them.

**Cause.** The import holds the lease while it runs, so the returning host is told that it has lost it, and that is final.

**Open.** No fix was built. The reply would need a new state, "undecided", which hosts of 0.2.0 do not know. Or the returning mount could take the lease back,
which would fail an import that might have succeeded.

**Test**, expected to fail: `TestHostThatReturnsDuringAFailedImportKeepsItsLease`. A fix also changes the case "return" of `TestImportThatPublishesNothingReturnsAnExpiredLease`.
