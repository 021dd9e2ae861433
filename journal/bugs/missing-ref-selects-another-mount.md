# The `not_found` of a ref makes the command line repeat the call on another mount

## How it showed

A model tester suspected it from reading, and the test below showed it. `tine restore src missing`, from a mount that
has a directory `src`, ran once on the workspace `src` and once on the current mount. Had the ref appeared in between,
as with `advance --wait`, that mount would have changed.

## Cause

A word was tried as a path after every `not_found`.

## Fix

It is tried only if the error says that no mount matches. That part of the message is now a constant of the protocol.

## Alternatives and wrong guesses

A new error code would change what scripts see, and daemons of 0.2.0 would not send it.

## Cost

None.

## Tests

`TestMissingRefSelectsNoOtherMount` in `test/recipes`.
Another model tester showed the change itself with `advance --wait --force`, and that reproduction passes now.
