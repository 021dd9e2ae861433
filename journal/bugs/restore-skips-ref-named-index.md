# A restore took a branch named `search-index` for git's index

A model tester found it. It is what [the fix for refs](restore-ignores-git-input.md) left.

**How it showed.** On a branch whose name ends in "index", a stale version stamp looked fresh after a restore. Nothing warned.

**Cause.** git's index keeps its stored mtime, and `keepsStoredTime` took every file in `.git` with that suffix for one.

**Fix.** It leaves out the files below `refs`, and their logs (`isRefName`). `isRefPath` would not do, because it also accepts the index of a linked worktree or a submodule that is named `logs` or `refs`.
In those two kinds of directory only branches, tags and remote branches count.

**Test.** `TestRefThatIsNamedLikeAnIndexGetsANewTime`.
