# Two catalogs that were both bootstrapped on an empty store collected each other's packs

**Found** by a model, as the limit of [the check of a new catalog's store](bootstrap-deletes-existing-store.md).

**Cause.** That check runs once, before the marker is written, and neither catalog had a pack or a backup then.

**Fix.** Before its first publication, backup or deletion, a catalog with no pack lists `backups/claims/`, writes its marker's id there, and lists again. If it sees another id, it withdraws its own and stops serving.
If two do so at once, both may stop, and a restart settles it.

**Rejected.** A foreign marker is no evidence: a leader that crashes before its commit leaves one. A claim at the bootstrap would reject an operator who bootstraps again to correct a first attempt.

**Cost.** Two listings and a PUT at a cluster's first import.

**Tests.** `TestOnlyOneOfTwoNewCatalogsUsesTheStore`, `TestCatalogThatNeverUsedItsStoreCanBeReplaced`.
