# A version stamp stayed at the old commit after an advance

**Found** by a model tester, with a build whose stamp depends only on `.git/logs/HEAD`. The jobs of four commits all reported the first.

**Cause.** An advance appended to no reflog, and an import had none.

**Fix.** An import writes `logs/HEAD` with one line. An advance appends to it, and to the reflogs that the branch and its `origin/` ref already have.

**Cost.** One more directory and file in each import. An advance writes the reflog again, and is `limit_exceeded` for one of over 64 MiB.

**Test.** `TestImportAndAdvanceWriteTheReflog`.
