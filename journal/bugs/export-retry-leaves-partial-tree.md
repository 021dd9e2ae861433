# A worker restart during an export gives `already_exists`, and leaves a partial tree

## How it showed

A model tester found it. `host upgrade` during an export of 120,000 files left most of them, and the client's own retry
was rejected because the directory was not empty.

## Cause

Nothing told the retry that those files were its own.

## Fix

The private subdirectory of [the export](failed-export-deletes-other-files.md) is named after the request id, so a retry
removes it and starts again. Once the tree is whole, the export logs its checkpoint and renames the subdirectory. A
retry then finishes the moves of that snapshot, even if the ref has moved.

## Alternatives and wrong guesses

Letting a retry empty the directory would delete other processes' files. The name of the subdirectory alone did not
cover a death between its removal and the response, which is why the request log is used too.

## The same mistake elsewhere

If no retry ever comes, the hidden subdirectory stays, and the next export names it in its error.

## Cost

One more flush of the request log for each export.

## Tests

`TestExportSurvivesTheDeathOfItsWorker` in `test/e2e` kills the worker at three steps. The tester's reproduction passes
when it waits for its first directory in the private subdirectory.
Without any one of the three ways to resume, the test fails with `already_exists`.
