# An advance reported local commits in an untouched mount

**Found** by two model testers, in a bisection. An advance to a commit with no branch left `main` at a newer commit, and the next advance failed with "has other commits".

**Cause.** The branch had to be in the history of the last import or of the target.

**Fix.** It may also equal the packed `origin/` ref. An import or an advance writes both at one commit, and a job's commit or fetch writes loose refs. After `git gc` they can be equal for a pushed commit, which the remote has.
A new field in the import's state would not have covered existing forks.

**Test.** `TestAdvancesOfABisectionReportNoLocalCommits`, which also shows that a local commit is still a conflict.
