# Renaming the parent of a saved and excluded directory dropped that directory from the head.

A model tester found this by reading. The snapshot had `app/node_modules`, which the fork excluded. After a write inside it and `mv app web`, no fork had `web/node_modules`. Without the write it moved.

## Cause

The write copied the directory up, so the capture listed it as excluded, which means "as the head has it at this path". The head had nothing at the new path.

## Fix

Such a change now names the base's entry as a fallback, if that was excluded in the base too. Emitting no change was rejected: after a restart the parent starts from the base, and an entry that
the job had deleted and created anew would come back. So the fallback needs evidence that no deletion was saved. Normally the committed capture gives that, or the entry's path in the head.
After a restart, a directory must be a copy-up with no redirect. A file must be a copy-up, and is taken from the head at its old path.

The first version trusted overlayfs's origin attribute alone. The tester's random test broke that within 20 seeds: another file of the base, moved to the name of a deleted one, has the attribute too.

## After a restart

If the first checkpoint after the rename was that of a new worker, an excluded file still counted as deleted if the job had replaced it, or had edited it and renamed its parent for the second time.
The question is whether a checkpoint has saved the entry's deletion. The head knows, if one can find the directory in it.

| Option | Result |
|---|---|
| Ask the head at the base's path | It fixes the first rename only. After `mv app web; mv other app` it also takes the other directory's file |
| An attribute with the head's path on each renamed directory | Not built. It changes ctimes, fails on a layer that is flagged read-only, and needs a second value for a publication that fails |
| A list of the saved deletions | Not built. A layer of an earlier release has none, so deleted files would return |
| Search the head for the directory | Not built. It reads each moved subtree from the store, and equal files make it a guess |
| **A file beside the upper directory that maps each renamed directory's base path to its captured path** | Chosen. It is written before a publication, only with exclude patterns and only when the map has changed. It keeps the maps of the captures that can still be the head, and the build takes the first whose directory the head has |

Without that file, as in a layer of an earlier release or after `ENOSPC`, the last stored map or the base's path counts. A model tester showed that this still dropped the file after an upgrade,
and where a restore had kept a directory that the head lacks. So if the head has the directory under none of those paths, the base's version stays.

**A regression.** The map first included the directories that a restore redirects into the base, which are no renames. The fault suite then found a checkpoint whose excluded `out/secret` had the saved content of `tmp/secret`.
Those directories are now left out, and after a restart the head only tells whether the entry was deleted: its content always comes from the base. `TestExcludedFileGetsNoSavedVersionFromAnotherDirectory` failed before that.

`TestSavedAndExcludedEntriesMoveWithTheirParent` shows the first fix, `TestDeletedExcludedEntryStaysDeletedWhenAnotherIsMovedToItsName` the first version's fault, and `TestExcludedFileMovesWithItsParentAfterARestart` eight sequences with a restart.
