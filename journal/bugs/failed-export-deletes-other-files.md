# A cancelled export deletes everything in its directory, a live mount's unsaved files too

## How it showed

A model tester found it. During a long export, a file was moved into its directory and a fork was mounted below it.
After Ctrl-C both were emptied.

## Cause

The cleanup ran `os.RemoveAll` on every entry of the directory, since that had been empty at the start.

## Fix

The export writes into a private subdirectory, `.tine-export-ID`, and moves the entries up once the tree is whole,
replacing nothing. A failure removes only that subdirectory, with `RESOLVE_NO_XDEV`. Cancellation is ignored once the
moves begin. If a move itself fails, the entries that have moved stay, because others may use them by then, and the
error says so.

## Alternatives and wrong guesses

A temporary sibling and one rename would be atomic, but the target may be a mount point, somebody's working directory,
or in a directory that the caller cannot write. Removing only the top-level names of the snapshot would still delete
files that others put below them.

## The same mistake elsewhere

The staging directory for hard links used the same cleanup. The old cleanup could also not empty a directory of mode
0555 for a user other than root.

## Cost

One rename for each top-level entry. Files appear only at the end.

## Tests

`TestCancelledExportRemovesOnlyItsOwnFiles`, `TestExportReplacesNoFileThatAppearedMeanwhile` and
`TestRemoveTreeEntersNoMount` in `internal/localdir`. The tester's reproduction waits for a directory that now appears
only at the end. It passes when it waits for that directory in the private subdirectory instead.

`TestFailedExportOfAUserRemovesReadOnlyDirectories` at first passed without the `chmod` in `removeTree`, because it
cancelled the export before any directory had its mode. It now also fails an export whose tree is whole.
