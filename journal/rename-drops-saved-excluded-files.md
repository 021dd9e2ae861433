# Renaming the parent of a saved and excluded directory dropped that directory from the head.

A model tester found this by reading. The snapshot had `app/node_modules`, which the fork excluded. After a write inside it and `mv app web`, no fork had `web/node_modules`. Without the write it moved.

## Cause

The write copied the directory up, so the capture listed it as excluded, which means "as the head has it at this path". The head had nothing at the new path.

## Fix

Such a change now names the base's entry as a fallback, if that was excluded in the base too. Emitting no change was rejected: after a restart the parent starts from the base, and an entry that
the job had deleted and created anew would come back. So the fallback needs evidence that no deletion was saved. Either the committed capture had no upper entry of that name, or the entry has overlayfs's origin attribute.

An excluded file that the job replaces, between the last checkpoint and a worker's restart, and whose parent it renames in that interval too, counts as deleted. It costs one `fgetxattr` for such an entry.

`TestSavedAndExcludedEntriesMoveWithTheirParent` shows it, with and without a restart. The tester's reproduction passes.
