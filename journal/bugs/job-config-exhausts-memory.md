# 100 KB in a job's `.git/config` took 2.4 GiB of the worker

**Found** by a model tester. The file included itself under a false condition, and had 50,000 variables below a section name of 500 bytes. One `git status` took the worker from 54 to 2,492 MiB.

**Cause.** Only the bytes of each file were bounded. Each key repeats its section, all variables were kept, and 64 levels of includes each held their own. An advance read the configuration in the same way.

**Fix.** Variables are visited one at a time under a budget of 8 MiB for the expanded size of all files. A query keeps only the sections that it needs, up to 32 KiB, because those stay for as long as their process runs.
A query that reads over 64 KiB takes one of four slots of the host. One semaphore for all queries was rejected: a read can block on a job's filesystem, and every other mount's git would wait for it.
Past a limit, git examines every file, and an advance is `limit_exceeded`. The same run now peaks at 102 MiB.

**Cost.** Large configurations of different mounts take turns, and fall back after 5 s. The command line and environment of a git process are still parsed with no shared budget.

**Tests.** `TestJobConfigIsBoundedByItsExpandedSize`, `TestSmallJobConfigWaitsForNoLargeOne` and `TestAdvanceBoundsTheExpandedSizeOfAJobsFiles`.
