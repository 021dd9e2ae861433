# After a directory two or more levels above a job's path is renamed, the job can write outside its fork for about 100 ms, until `run` kills it.

The model that [anchored jobs' paths](run-job-path-removed.md) listed this. The mount moves with the renamed directory, and the old path leads to whatever is created there. `run` compares the two every 100 ms, and then exits with 125, so no success is reported.

**Open.** An anchor on each ancestor would end it. That was not built, because nobody could then rename any directory above a running job.

`TestRenameOfAnAncestorOfItsPathSendsNoWriteOfAJobElsewhere` shows it, and is marked as expected to fail.
