# After an import through a symlink, `run` builds and tests the original directory

## How it showed

A model tester found it. A CMake project was built and imported at a path with a symlink. The import recorded no path,
so a job's broken edit passed its tests.

## Cause

The import searched the files only for the path without symlinks. CMake keeps the user's spelling.

## Fix

It also searches for the path as given, and records that if only it is found. For a relative argument the command line
sends the path under `$PWD`, if that is the same directory. Both spellings are the caller's, so an import from inside a
job no longer searches for the daemon's path. A spelling that the import is never given is still not found.

## Alternatives and wrong guesses

The report proposed to record the resolved path. The given one is what the files need on a host without that symlink,
and `run` resolves it where the symlink exists.

## The same mistake elsewhere

A mount records its resolved path. Tools that reach it through a symlink get to the fork too, as long as that symlink
exists.

## Cost

A second search of each small file, only if the two spellings differ.

## Tests

`TestImportThroughASymlinkRecordsThatPath` in `test/recipes`. The tester's reproduction passes now.
