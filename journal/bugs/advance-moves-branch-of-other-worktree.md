# An advance moved a branch that a linked worktree had checked out

Found by a model tester. The next commit in that worktree reverted every upstream change, because its index was still the old
commit's. The advance never read `.git/worktrees`.

It is now rejected if another worktree has the branch checked out, or is rebasing or bisecting it. `git checkout --force` refuses
that too, so `--force` does not override it.

Test: `TestAdvanceRejectsWhatItCannotMove`. The tester's reproduction passes.
