# Renaming the parent of a saved and excluded directory dropped that directory from the head.

A model tester found this by reading. The snapshot had `app/node_modules`, which the fork excluded. After a write inside it and `mv app web`, no fork had `web/node_modules`. Without the write it moved.

## Cause

The write copied the directory up, so the capture listed it as excluded, which means "as the head has it at this path". The head had nothing at the new path.

## Fix

Such a change now names the base's entry as a fallback, if that was excluded in the base too. Emitting no change was rejected: after a restart the parent starts from the base, and an entry that
the job had deleted and created anew would come back. So the fallback needs evidence that no deletion was saved. Normally the committed capture gives that, or the entry's path in the head.
After a restart, a directory must be a copy-up with no redirect. A file must be a copy-up, and is taken from the head at its old path.

The first version trusted overlayfs's origin attribute alone. The tester's random test broke that within 20 seeds: another file of the base, moved to the name of a deleted one, has the attribute too.

**Open.** If the first checkpoint after the rename is that of a new worker, an excluded file counts as deleted if the job has replaced it, or has edited it and renamed its parent for the second time.
Nothing but the first version was built against that. The mount keeps its own version, and earlier checkpoints keep the saved one.
`TestReplacedExcludedFileMovesWithItsParentAfterARestart` is expected to fail, and passes without its restart.

`TestSavedAndExcludedEntriesMoveWithTheirParent` shows it, with and without a restart, and `TestDeletedExcludedEntryStaysDeletedWhenAnotherIsMovedToItsName` the first version's fault. The tester's reproduction passes.
