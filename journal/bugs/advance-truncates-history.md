# An advance to a full import kept .git/shallow, which hid the history

Found by a model tester: `git rev-list --count HEAD` gave 2 instead of 6. The advance took the union of both sides' shallow
commits.

A commit now stays in the list only if neither side has its parents. The advance searches the packs' indexes and the loose
objects, and an import records the parents of its shallow commits, in an optional field of its state.

The first design dropped every commit that the checkout has and does not list. By reading, that is unsafe: `git gc` drops an
unreachable commit from the list while a pack with a `.keep` file holds it, and an advance back to it would then leave a missing
parent. Ignoring the kept packs of earlier imports altogether failed the new test, at the second advance of a complete checkout to
a shallow import. They count if the checkout is not shallow, or if its current history has the commit. An import of 0.2.0 names no
parents; its boundary goes only if the other side has that commit itself. A repository that was never shallow pays nothing.

Test: `TestAdvanceShowsAllHistoryThatEitherSideHas`. The tester's reproduction passes.
