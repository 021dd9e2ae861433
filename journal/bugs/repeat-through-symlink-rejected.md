# A repeated request id is rejected once a symlink in its path has changed

## How it showed

A model tester found it. `tine unmount ./current --request-id X` was repeated after `current` had moved on to the next
job, and got `invalid_argument`. No release has this: the fix of
[discarded-job-acts-on-parent](discarded-job-acts-on-parent.md) caused it.

## Cause

The request was bound to its id after its paths had been resolved.

## Fix

A caller that shares the daemon's view keeps the text of its path, unless that has `..`. The path is checked first, and
resolved where it is used.

## Alternatives and wrong guesses

Binding the text for every caller would be worse: two jobs have the same path for different forks, so one could get the
other's acknowledgement.

## The same mistake elsewhere

Mount paths and control sockets are treated alike.

## Cost

A second resolution of a selector that has a symlink.

## Tests

`TestRepeatedCallKeepsItsResultAfterItsSymlinkChanges` in `test/recipes`. The tester's reproduction passes now.
