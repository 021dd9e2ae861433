# After a restore or an advance, git called an edited, excluded file clean

Found by a model tester's random comparison with a clone. `git pull` then overwrote the edit, which no checkpoint had.

A restore copies the live stat data of the layer's files into the index, so that git need not read them. It skipped only the
excluded paths at which the two checkpoints differed. An excluded edit is in neither checkpoint, so they agreed there.

The refresh now skips every path that checkpoints omit. The comparison that
[another fix](advance-hides-concurrent-edit-from-git.md) added does not cover this case, because a capture shows an excluded
path as the head has it.

Test: `TestAdvanceHidesNoExcludedEdit`, which fails on 8467e9d. The tester's reproduction passes.
