# An advance or a restore succeeded while git held `index.lock`, and git then put the old index back

A model tester ran `git add` of a large file, or a `git status`, during the call. `HEAD` and the files were new and the index was old, so the next commit reverted every file that the call had changed. Release 0.2.0 has it too.

**Cause.** No checkpoint has git's locks, so the restore never saw them. git reads or verifies the index under its lock, and then renames the lock over it.

**Fix.** The exchange holds the lock of each index that it moves, in nested repositories, linked worktrees and submodules too. It waits 2 s for git, and is then `busy` with nothing restored.
The lock is a symlink to the name of the restore's directory, so a rollback after a crash deletes exactly its own.

A lock that a killed git has left must not block a rollback. It counts as held only if it is open for writing, or if any git process uses the mount, because `git commit` keeps it closed during its editor and hooks. Otherwise it stays, and keeps git out as the restore's own would.

| Option | Why it was not built |
|---|---|
| Look for a lock after the exchange | git can rename it in between, and a git that starts after the exchange would cause a rollback under its feet |
| Delete git's lock, so that git fails | git could then rename the restore's lock over the index |

**Cost.** Three more calls for each moved index. A git command that starts during the exchange fails, as it does during `git checkout`. A closed lock of a git outside the daemon's PID namespace looks stale.

The wait for these locks has since been replaced by [a lock of the whole repository](restore-beside-running-git.md).

**Tests.** `TestRestoreAndAdvanceRespectTheIndexLock` and `TestRestoreHoldsTheIndexLockAndReleasesItAfterACrash` fail without the lock.
