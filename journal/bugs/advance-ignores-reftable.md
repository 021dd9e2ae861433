# An advance of a reftable repository succeeded and left HEAD at the old commit

Found by a model tester, after `git refs migrate --ref-format=reftable`. The upstream changes showed as staged, because the
advance wrote `HEAD` and `packed-refs`, which such a repository ignores.

Looking for `.git/reftable` would have fixed one layout. The advance instead rejects every extension that it does not know, which
is git's own rule for its readers. See [advance-keeps-merge-head](advance-keeps-merge-head.md). Such a checkout now moves with git
only.

Test: `TestAdvanceRejectsWhatItCannotMove`. The tester's reproduction passes.
