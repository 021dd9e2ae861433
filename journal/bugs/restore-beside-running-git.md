# A restore or an advance beside a running git published a broken repository

**Status:** fixed. [The daemon's death in an exchange](worktree-git-after-crashed-restore.md) has its own entry.

Model testers found two cases. A restore during `git gc` removed the new pack while git deleted the loose objects, and 24 of 24 repositories lacked objects of their own `HEAD`.
A restore while `git tag -a` held the lock of one ref deleted the tag's object, and git then stored the ref.

**Cause.** A restore lets a job write every file that it does not replace, which is wrong for files that depend on each other. Its only guard was [a list of three lock names](restore-ignores-ref-locks.md), which had been extended once already.

| Option | Verdict |
|---|---|
| More names: `gc.pid`, `refs/**/*.lock`, `tables.list.lock` | `git repack -d` takes no lock, and no command holds one between writing an object and naming it |
| Never remove an object | The result lacks the target's digest, and a running `git gc` prunes what only the target reaches |
| Look for git processes, and go on if there is none | A git can end between the save and that search, or start after it |
| A write lease on `config`, to make new commands wait | The restore would break its own lease when it verifies that file, and a lease does not say who waits |
| A dangling `commondir` or an invalid `config`, on which git dies | It would outlast a crash, but every reader would fail, and a rescue would save it |
| Hold opens with fanotify, search the processes, and compare the repository with the save (chosen) | Each part closes one of the three windows: after, at and before the search |

**What it assumes of git.** `check_repository_format_gently` reads the common directory's `config` during setup. With `strace`, git 2.39.5 and 2.56.0 open `HEAD` and then `config`, or a linked worktree's `HEAD` and `commondir`,
before any other file of the repository. The mark is on the directory, so it names no file, and holds libgit2 and JGit too.

**Details that were not obvious.**

- A running git opens `config` again, and starts children that do. Holding those would keep it from ending, so the commands of the first search, and their descendants, pass.
- A denied open of `HEAD` makes git look for a repository in the parent directory. So after the bound of 10 s that open is allowed, and the next is denied.
- An editor keeps `git cat-file --batch` running for hours, and a pager `git log`. A list of commands that only read lets those be; a name that it lacks gives `busy`, never damage.
- Any git in the mount counts, whichever repository it uses. Telling them apart would need a copy of git's discovery.
- A directory's mtime is no change of the repository, because every `git status` creates and deletes a lock.

**Measured** on a shared 32-core machine at a load of 45 to 55. One of `gc`, `repack`, `fetch`, `stash`, `tag`, `commit`, `pack-refs` and `status` started at a random time around each restore, in the mount, a nested clone or an outside worktree:

| Build | Restores | `busy` or `unsaved_changes` | `git fsck` failed |
|---|---|---|---|
| 0.3.0, git 2.39 | 147 | 24 | 7 |
| Now, git 2.39 | 139 | 45 | 0 |
| Now, git 2.56, with reftable in the clone | 126 | 58 | 0 |

The median rollback of one commit in a repository of 5,000 files, in three alternating runs of 21, took 136, 152 and 149 ms before, and 159, 168 and 134 ms after. A restore that changes no repository does none of this.

**Tests.** Those of `test/git/running_git_test.go`, with both gits.
