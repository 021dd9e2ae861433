# Each concurrent `diff --patch` of a job takes hundreds of MiB of the daemon's memory

## How it showed

A model tester found it. Sixteen calls on a 1 MiB file of empty lines raised the worker's peak to 2.5 GiB, and a socket
admitted 1,024 calls.

## Cause

The line comparison takes about 170 bytes for each line, and nothing bounded the lines or the calls.

## Fix

The daemon compares at most 1,048,576 lines at a time, and a file with more in its two versions gets a binary patch. A
control socket runs at most four patches at a time.

## Alternatives and wrong guesses

The budget is not held while the patch is sent. Otherwise a job that stops reading would block every other workspace's
patches.

## The same mistake elsewhere

Status, diff and log also have large responses, and get four slots each. The other requests of a control socket are
limited to 80 KiB.

## Cost

Further calls of one job wait.

## Tests

`TestComparisonWaitsForTheLinesOfOthers` and `TestFileWithTooManyLinesGetsABinaryPatch` in `internal/patch`, and
`TestControlSocketQueuesLargeCalls` in `internal/host/api`. The tester's reproduction passes now.
