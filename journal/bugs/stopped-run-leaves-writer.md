# The job of a stopped `run` whose mount was discarded wrote into the parent's next mount.

A model tester suspended `run`, discarded its mount, killed it, and mounted the parent. The parent's next checkpoint had the job's output. Both releases have it.

**Cause.** [The job path was kept from reuse](killed-run-leaves-writer.md) only if the runner had exited, on the assumption that a live runner ends its job. A stopped one does not.

**Fix.** The runner's state no longer matters. That became affordable when [the mark got an end](killed-run-moves-parent-path.md).

**Cost.** A parent that is mounted just after a `discard`, while the job is still being ended, gets another path for that mount, and [a checkpoint of it keeps that path](discard-moves-parent-path.md).

**Test.** `TestJobPathOfAKilledRunIsNotGeneratedWhileItsChildSurvives/stopped_and_discarded` in `test/recipes` failed without the fix. The tester's reproduction passes.

**Later.** The marks on job paths were deleted, because each job now [has a mount directory of its own](../job-mount-directory.md).
