# An advance made a repository shallow again after `git fetch --unshallow`

Found by a model tester: 2 of 6 commits were left. The advance added the target's boundary although the checkout had those
parents. The cause and the fix are those of [advance-truncates-history](advance-truncates-history.md).

Test: `TestAdvanceShowsAllHistoryThatEitherSideHas`. The tester's reproduction passes.
