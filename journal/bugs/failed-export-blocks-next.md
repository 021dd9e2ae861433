# After a failed or interrupted export, the next one into that directory gets `already_exists` for `.tine-export-ID`.

## How it showed

A model tester saw it once just after Ctrl-C, and 12 times under descriptor shortages.

## Cause

The daemon removes the private subdirectory after the caller has gone, and needs descriptors for that. Only a repetition of the same request id removed a leftover.

## Fix

An export holds a `flock` on its private subdirectory. One that finds nothing but such a subdirectory waits for that lock, renames the subdirectory to its own name, and removes it.
The rename makes an export fail whose lock this host cannot see, as on NFS, so that it never publishes a tree with missing files. A subdirectory whose tree is whole has another name, and stays for its repetition.

## Alternatives and wrong guesses

Retrying the removal would help neither after Ctrl-C nor after the worker's death. A lock on the target itself would wait for a user's `flock DIR tine export REF DIR`.

## Cost

A second export into the same directory gets `already_exists` only when the first has ended.

## Tests

`TestExportRemovesThePrivateDirectoryOfAFailedOne` and `TestExportWaitsForTheCleanupOfAFailingOne` in `internal/localdir`.
