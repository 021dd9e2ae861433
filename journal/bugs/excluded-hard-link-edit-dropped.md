# A plain `unmount` dropped an edit that only an excluded hard link held.

A model tester's random test found this. The snapshot linked `results` and the excluded `out/results`. The job appended through the first name and removed it. `status` listed nothing, and `unmount` succeeded.

## Cause

The edit was only in overlayfs's index. The list of excluded changes came from the upper directory, where the excluded name has no entry.

## Fix

The plan of hard links records each excluded name of a file in the index, and the list reports it as modified. Reporting all of them was rejected, because removing one name also copies a file up.
So the copy is compared with the base: first its mode, mtime and size, and then its content. The cost is one read of such a file in each `status`, if its metadata is unchanged.

`TestEditThatOnlyAnExcludedHardLinkHoldsIsUnsaved` shows it. The tester's reproduction passes.
