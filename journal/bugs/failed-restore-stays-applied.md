# A restore whose checkpoint the store rejected gave a final error, but had replaced the files

## How it showed

A model tester had the store reject PUTs with 403 or 507. `restore` gave `permission_denied` or `no_space` with "nothing
was saved". The files were those of the target, the head had not moved, and a repetition restored again, over the job's
later writes. Release 0.2.0 has it too.

## Cause

`finishRestore` kept the intent only for a list of errors that it took for transient, and dropped it for any other.

## Fix

Every failure after the commit of the files keeps the intent, except `fenced`. The call is then `outcome_unknown`, and the
daemon publishes the result when it can. It doubles its pause after a rejection, up to 8 s, and runs one such loop however
often the call is repeated.

The intent blocks checkpoints, but each of those first tries the same publication, which fails for the same causes as its
own would. A catalog that rejects the request id itself, as expired or reused, still ends the intent at the next try:
no later one could succeed.

## Alternatives

A longer list of transient errors would have left the next class wrong. A rollback would need the old files, which the
restore has deleted by then.

## The same mistake elsewhere

`advance` runs the same code.

## Cost

A restore that could not be published can end up to 8 s after the cause has gone.

## Tests

`TestRestoreIsFinishedAfterItsCheckpointIsRejected` in `internal/host/mount`.
