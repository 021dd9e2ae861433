# An advance or a restore succeeded while git held `packed-refs.lock`, and git then put the old branch back

A model tester ran `git branch -D` or `git pack-refs` during the call. The files and the index were new and `HEAD` was old. Release 0.2.0 has it too.

**Cause.** [The exchange locked only the indexes that it moved](advance-ignores-index-lock.md). git rewrites `packed-refs` from what it read under that file's lock.

**Fix.** The exchange holds `index.lock`, `HEAD.lock` and `packed-refs.lock` of each repository in which it moves the index, a ref or an object.
Those names missed other commands. A restore now [excludes every git](restore-beside-running-git.md), and keeps the three locks only for a crash.

**Cost.** More restores are `busy` after 2 s, and more git commands that start during an exchange fail.

**Test.** `TestRestoreAndAdvanceRespectTheLocksOfRefsAndObjects`.
