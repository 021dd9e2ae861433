# An advance created the branch `release` beside `release/fix`, and git could not commit

Found by a model tester. The advance writes its refs into `packed-refs`, where no filesystem stops one name from being a directory
of another.

It is now rejected in both directions, for loose and packed refs, and for the `origin/` ref too.

Test: `TestAdvanceRejectsWhatItCannotMove`. The tester's reproduction passes.
