# One job path on a stalled filesystem blocks every unmount and discard of the host

## How it showed

A model tester found it. With one `run --at` on a frozen filesystem, unrelated calls ended in `outcome_unknown`.

## Cause

`mkdir` and `rmdir` of job paths and mount paths ran under one mutex.

## Fix

The mutex guards only the table of holders. A new job that loses a race with a removal creates its directory again, and
[its anchor](run-job-path-removed.md) then makes the kernel reject later ones.

## Alternatives and wrong guesses

A lock for each path would need an order for nested paths, and would still make callers wait behind a stalled one.

## The same mistake elsewhere

The mount table's mutex is never held during I/O.

## Cost

None.

## Tests

`TestStalledJobPathBlocksNoOtherWorkspace` in `test/e2e`. The tester's reproduction passes now.
