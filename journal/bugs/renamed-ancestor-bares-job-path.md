# After a directory two or more levels above a job's path is renamed, the job can write outside its fork for about 100 ms, until `run` kills it.

## How it showed

The model that [anchored jobs' paths](run-job-path-removed.md) listed this, and showed it by stopping `run`.

## Cause

The mount moves with the renamed directory, and the old path leads to whatever is created there. Only the job's directory and its parent were anchored.

## Fix

The daemon anchors the ancestors too, up to 64 levels, so their rename fails with `EBUSY`. `run` still watches the path, for a mount or unmount in the job's namespace and for a rename from a namespace without the anchors.

## Alternatives and wrong guesses

The first entry rejected this, because nobody can then rename a directory above a running job. But such a rename killed the job anyway.

## Cost

Three mounts for every two levels of the job path.

## Tests

`TestRenameOfAnAncestorOfItsPathSendsNoWriteOfAJobElsewhere` in `test/recipes`. `TestRunFailsWhenItsPathStopsLeadingToItsFork` used such a rename, and now covers the ancestor with a mount.
