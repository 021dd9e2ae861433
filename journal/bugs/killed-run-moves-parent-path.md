# One killed `run` of a fork gave its parent a random path at every mount until a reboot.

A model tester found it within minutes of [the fix that caused it](killed-run-leaves-writer.md). No release has it.
The scripts of the parent's virtualenv failed, and its next checkpoint recorded the random path, so later runs failed too.

**Cause.** The mark that kept the job path from a survivor had no end.

**Fix.** The mark names the survivor's mount namespace, and the reaper removes it once that has no process.
The kernel gives the inode number of an ended namespace to the next one, so the mark also has the id from `NS_GET_MNTNS_ID`.
Without that call, a namespace that takes the number before the reaper's next pass prolongs the mark. A list of process ids lost by reasoning: it misses a survivor's later children.

**Cost.** While a mark exists, one link of each process is read every second. A parent that is mounted while the survivor lives still gets another path.

**Test.** `TestJobPathOfAKilledRunIsNotGeneratedWhileItsChildSurvives/killed` in `test/recipes` timed out without the fix. The tester's reproduction passes.

**Later.** The marks on job paths were deleted, because each job now [has a mount directory of its own](../job-mount-directory.md).
