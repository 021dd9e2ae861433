# A surviving child of a killed `run --rm` wrote into the parent workspace.

A model tester ran a build under `timeout`, which has a process group of its own, and killed `run`. A later `tine mount` of the parent got the path at which the job had run, and saved the build's output. 0.2.0 has it too.

**Cause.** The removal of the job path's directory detaches the fork in the survivor's namespace, and the next mount there propagates into it. [Only the fork's own path](killed-run-child-writes-into-next-job.md) was kept from reuse.

**Fix.** If a process still has a removed fork at a job path in the mount directory, that path is not generated until its mount namespace has no process. Without a survivor the parent keeps its path, on which its build caches depend.

**Options that lost, by reasoning.** Killing the namespace's processes would let the daemon signal processes that it cannot attribute to the job. A private namespace would send the writes to the directory beneath the parent's mount.

The survivor still reaches a workspace whose path it is given, as a job without a namespace does. A path that the caller chooses is the caller's to manage.

**Cost.** One read of each namespace's mount table when another process than `run` removes its mount. The first fix [lasted too long](killed-run-moves-parent-path.md), and [missed a stopped `run`](stopped-run-leaves-writer.md).

Test: `TestJobPathOfAKilledRunIsNotGeneratedWhileItsChildSurvives` in `test/recipes`. The tester's reproduction passes.

**Later.** The marks on job paths were deleted, because each job now [has a mount directory of its own](../job-mount-directory.md).
