# A mount that failed after fencing the holder gave a final error, with no word of the takeover

## How it showed

A model tester ran `mount --force` with a `--max-bytes` that was too small for the replay of a restore. The result was
`no_space`, the holder was fenced, and nobody had the workspace. Release 0.2.0 has it too.

## Cause

`runOpening` set `MayHaveCommitted` after the fencing, but the API converts only `unavailable` for that.

## Fix

Every failure of a mount that the catalog says has fenced another is `outcome_unknown`, and its message says so.
A `mount --force` that found no holder keeps its final error.

## Cost

While the cause lasts, each repetition is `outcome_unknown` too. So [a cause that cannot end](repeated-fork-stays-outcome-unknown.md) keeps its code.

## Tests

`TestMountThatFailsAfterFencingGivesOutcomeUnknown` in `internal/host/mount`.
