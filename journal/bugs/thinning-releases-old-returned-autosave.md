# After the upgrade, thinning released an autosave that `tine checkpoint` had returned

**Found** by a model tester. On 0.3.0, `tine checkpoint` returned `job@2`, an autosave, because no file had changed since. After the upgrade a policy with `--thin` released it, in 2 of 2 runs, although the documents exempt such a checkpoint.

**Cause.** The catalog marked the autosaves that a caller had got, and thinned all others. The servers of 0.3.0 never set that mark, so its absence proved nothing.

**Fix.** The mark has the opposite sense: a command of format version 5 sets it on each new autosave, and the confirmation clears it. Only a marked checkpoint is thinned.
A time of the upgrade in the cluster's row was the alternative, but checkpoints have only wall times, which can step.

**Cost.** Three bytes in the row of each autosave. Autosaves from before the upgrade are released only by `--keep-for` or `--keep-last`.

**Test.** `TestAutosaveOfVersion4OutlastsThinningButNotKeepFor`, which lost two checkpoints before the fix.
