# A read-only git at another path made a job's git fail on `index.lock`

A model tester polled `git --no-optional-locks status` at a mount's own path, while its job committed at a job path. The job failed within 2 to 20 rounds. Release 0.2.0 passed.

**Cause.** Each start of git at the other path made the daemon rewrite the path of the index's untracked cache, under `index.lock`, for which git does not wait.
By the tester's reading, 0.2.0 renamed its lock onto the index, so a git that was waiting for the directory never saw it. The symlink that replaced that lock is deleted by a second call.

**Fix.** The rewrite only makes git faster, so the daemon now omits it while a process that has opened `.git/tine-config` at another path runs. One that starts during the rewrite is held at that open until the lock is gone.

Omitting it for `--no-optional-locks` was not built. That misses `git diff` and `git stash list`, which need no lock in a clone either, and makes each such `status` of a new fork list every directory.

**Cost.** Each start of git reads `/proc` for itself and for the mount's other running gits. A command whose rewrite is omitted lists every directory.

**Test.** `TestReaderAtAnotherPathTakesNoIndexLockWhileGitRuns` failed before the fix. The tester's script passed twice, with 86 and 88 rounds.
