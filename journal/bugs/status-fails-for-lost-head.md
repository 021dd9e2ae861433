# `status` gave only `corrupt` for a mount whose head had lost a pack

## How it showed

A model tester's recovery lost a mount's last staged pack. `status` showed neither `fenced` nor the advice to rescue,
for the one kind of mount that holds a last copy.

## Cause

The list of changes is a comparison with the head, and its error replaced the whole reply.

## Fix

As in an outage, the reply has the state and the reason, and `changes_truncated` is set. A warning has the error.
`unmount` makes its own comparison, and still fails.

## Cost

A program that took the exit status of `status` for a check of the head needs `verify`.

## Tests

`TestWritableMountWithALostBaseHasAStatusAndIsRescued` in `test/e2e`.
