# A scheduled `remove-host --lapsed-for` can leave a returning host with a partial rescue

This bug is open.

**Found** by a model reviewer. To reproduce it, a host was killed and removed by age, the job's workspace expired, its trunk was deleted, and the collector ran. The returning host's rescue had all of the job's own files,
saved or not, and warned that the base's were gone.

**No fix is possible.** The servers cannot tell a dead machine from one that is cut off, and the command exists to release what such machines hold. Keeping the base for a further time is the same as a longer `--lapsed-for`.
The base goes only if no workspace retains it, and a `--ttl` starts again at the removal: 20 s in that run, although the host had been gone for longer.

**Changed.** The runbook says to choose an age above the longest partition. Such a rescue now [keeps its hard links](rescue-splits-hard-links.md).

**Test.** `TestRescueKeepsTheLayersFilesWhenItsBaseIsCollected` shows what is kept, and `TestRescueAfterARemovalByAgeHasTheFilesOfItsBase` is expected to fail.
