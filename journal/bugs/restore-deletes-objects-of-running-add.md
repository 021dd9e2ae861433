# A restore that kept the index deleted the objects of a running `git add`

A model tester restored while git hashed a large file. Both succeeded, and every later commit failed on a missing blob. Release 0.2.0 has it too.

**Cause.** git had not replaced the index yet, so the restore did not move it, and did not look at its lock.

**Fix.** A move of an object [takes the repository's locks too](restore-ignores-ref-locks.md). That did not cover a git that writes objects without one of them, so a restore now [excludes every git](restore-beside-running-git.md).

**Test.** `TestRestoreAndAdvanceRespectTheLocksOfRefsAndObjects`.
