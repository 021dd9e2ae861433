# A worker that died while it replaced git's index left `index.lock`

Found by a model tester, in 1 of about 1,900 random kills. git could write nothing until someone deleted the file, because nothing
told the daemon's lock from git's.

The daemon's lock is now a symlink whose target names the worker process, so one system call takes it and marks it. git's
exclusive create fails on a symlink as on a file. A later worker removes such a lock when it attaches, before a restore, and when
a git command starts. A hard link to the draft would also mark it, but captures could then see the index with two names.

The cost is an open and a `readlink` at each of those points.

Test: `TestKilledWorkerLeavesNoIndexLock`. Without the removal, its last commit fails on `index.lock`. The tester's reproduction passes.
