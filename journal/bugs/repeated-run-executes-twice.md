# Repeating a finished `run --request-id` runs the command again

## How it showed

A model tester found it. The second run started on the first one's result, and saved both effects.

## Cause

Only the fork had the id, and a repeated fork mounts its workspace again.

## Fix

Between the fork and the command, `run` claims the id: it removes a random label that does not exist, under a request id
derived from the user's. The catalog rejects that id with any other label, so one process wins, on any host. The others
unmount and exit with 125 and `already_exists`. A head past the fork's first checkpoint counts as a claim too. While the
first `run` lives, the daemon rejects the repeated fork as `busy`.

## Alternatives and wrong guesses

Checking only the head misses a command that changed no file. Rejecting every repeated fork would break the documented
remedy for `outcome_unknown`, where the command has never started.

## The same mistake elsewhere

A `run` that takes over the mount of an earlier process becomes its recorded runner, so that drain leaves it alone.

## Cost

One commit in the catalog for each `run` with `--request-id`. If the outcome of the claim is unknown, the command does
not start, and the id may be spent.

## Tests

`TestRepeatedRunStartsItsCommandOnce` in `test/recipes`. The tester's reproduction passes now.
