# A mount whose lease had expired stayed fenced if its host returned during an import into that workspace, even if the import then failed

**Found** by the model that made [a failed import return the lease](failed-import-fences-lapsed-mount.md). The mount kept its changes for `tine rescue`.

**Cause.** The import holds the lease while it runs, so the returning host was told that it had lost it, and that is final.

**Fix.** Until the import publishes, the returning mount takes its lease back, and the import is `fenced`. The import would have failed with `lease_held` had the host returned a moment earlier, and unlike the job it can be repeated.
The renewal that precedes the reconciliation does not list such a mount as lost. The right survives an importer that crashes, and a second import; a checkpoint, a mount or a deletion ends it.
`spec/publish.pml` has the rule, and a mutant that takes the lease back after a publication.

**Rejected.** A third state of a claim, "undecided", which hosts of 0.2.0 do not know, and which would keep the job read-only for the whole import.

**Cost.** An import that might have succeeded fails.

**Tests.** `TestHostThatReturnsDuringAFailedImportKeepsItsLease`, `TestReturningHostFencesAnImportThatHasNotPublished`, `TestReturningHostStaysFencedAfterALaterWriter`.
