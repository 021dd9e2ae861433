# No command saved a writable mount whose base had lost a pack

## How it showed

A model tester deleted the pack of a directory in which the mount had an unsaved file. `checkpoint` gave `corrupt`, and
`rescue` advised `checkpoint`. Only fencing one's own mount with `mount --force` made a rescue possible.

## Cause

`prepareRescue` had a list of the states in which a checkpoint is impossible, and a lost base was not on it.

## Fix

A checkpoint that fails as `corrupt` admits a rescue until another succeeds, and its error names `rescue`. The rescue
already leaves out what is lost, with a warning. The mount stays writable, since the pack may be put back.

The flag is in memory. After a restart `rescue` advises `checkpoint` again, whose failure sets it.

## Alternatives

A comparison with the head would need no flag, but reads other nodes than a checkpoint does, so the two could disagree.

## Cost

None.

## Tests

`TestWritableMountWithALostBaseHasAStatusAndIsRescued` in `test/e2e`.
