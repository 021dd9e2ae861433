# In a fork, `git worktree repair` and then `git worktree remove --force` delete the files of the parent's linked worktree, if its repository is nested in the mount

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

**Open** wherever the daemon does not see git start. There a fork is like a copy of a clone by `cp -a`, in which git deletes the same files.

| Case | Obstacle |
|---|---|
| A nested repository | No summary says where a snapshot has one, so each fork would have to list its whole tree before its job starts |
| A worktree outside the mount, or an excluded one | The fork has no copy to point at |
| A read-only mount | The file cannot be rewritten |
| No fanotify, a hidden process, a restarting worker, or a cold host that has not found `.git` yet | No event names the process |

**Tests.** `TestRemovingARepairedWorktreeInAForkKeepsTheParentsFiles` and `TestWorktreeCommandsInAForkUseItsOwnWorktree` failed before the fix.
`TestRemovingARepairedWorktreeOfANestedRepositoryKeepsTheParentsFiles` is expected to fail.
