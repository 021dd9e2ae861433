# In a fork, `git worktree repair` and then `git worktree remove --force` deleted the files of a linked worktree of the parent

**Fixed** by [saving no usable path](../disabled-worktree-paths.md), except in snapshots of earlier releases. What follows are the attempts before that, of which the interception and the remembered paths remain.

A model tester showed it with a parent that was mounted where the fork's job could write. Unsaved files of that worktree were lost.
After the `repair`, the parent's commits also went into the fork. Once the parent's path was gone, `git worktree prune` broke the fork's own worktree.

**Cause.** A checkpoint makes [the worktree's `.git` file relative](fork-commits-into-parent-worktree.md), but the repository's `gitdir` file keeps the parent's absolute path, as in a copy of a clone.
`repair` without a path points the worktree there at the fork's repository, and `remove` then takes it for the fork's own.

**Fixed** for the repository in the mount's root. The daemon already held git's open of `.git/tine-config`, and knew where that process sees the mount. If the command is `git worktree`, it now first rewrites
each `gitdir` file for that path. The proof that a worktree is in the mount is a relative `.git` file that leads back. In a repository that is not from `import --git`, it holds the open of `.git/worktrees` instead.
It acts only for root and the file's owner, because a process chooses its own view of the mount. The cost is a lookup in each mount of such a repository, and that `git worktree list` can make an unsaved change.

| Option | Why not |
|---|---|
| Save a relative `gitdir` | git 2.39 resolves it from its working directory, so `repair` would write outside the mount, and `remove` rejects it |
| Save a path that does not exist | It breaks a later mount at the same path, which works today |
| Rewrite the file when mounting | A container sees another path, and the mount would differ from its head before any job ran |

**Fixed** later for a worktree [that the fork has no copy of](fork-without-worktree-copy.md), and for most nested repositories. No summary says where a snapshot has one, and a fork cannot list its whole tree before its job starts.
But git can harm only what is on its own host. So the worker remembers the last 256 paths at which a checkpoint has saved a `worktrees/ID/gitdir` file, and each new mount holds the opens of those directories that it has.
That needs no name `.git`, so it applies to bare repositories and submodules too. The cost is a lookup for each remembered path in each new mount, which can fetch directories in the background, and none on a host without such repositories.

**Fixed** later still for an unmounted parent, by [a record of each worktree's owner](job-removes-running-jobs-worktree.md). The remembered paths are now stored beside those records, so they survive a restart.
If `gitdir` cannot be rewritten, as in a read-only mount, the daemon denies the open for `move`, `remove` and `repair`. git then stops, or finds no worktree.

That left these cases open. There a fork was like a copy of a clone by `cp -a`, in which git deletes the same files.

| Case | Obstacle |
|---|---|
| A repository that the fork has renamed or copied, or that a container mounts alone | The built search by remembered paths does not lead to it |
| A worktree outside the mount that no checkpoint of this release has saved on this host, and whose repository is unmounted or at the fork's own path | git's files are then byte for byte those of a later mount of the same workspace, in which `repair` must take the worktree |
| No fanotify, a hidden process, a restarting worker, or a cold host that has not found `.git` yet | No event names the process |

**Tests.** `TestRemovingARepairedWorktreeInAForkKeepsTheParentsFiles`, `TestWorktreeCommandsInAForkUseItsOwnWorktree`, `TestRemovingARepairedWorktreeOfANestedRepositoryKeepsTheParentsFiles`
and `TestRemovingARepairedWorktreeOfAnUnmountedParentKeepsItsFiles` failed before their fixes. `TestOutsideWorktreeIsKeptAfterARestartAndInAReadOnlyMount` covers the last two changes.
`TestRemovingARepairedWorktreeOfARenamedRepositoryKeepsTheParentsFiles` failed until the last fix.
