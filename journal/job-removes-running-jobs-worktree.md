# A job of `run` deletes the outside worktree of its mounted parent

**Open, with no test and no attempt.** A model tester showed two remainders of [the fix for linked worktrees](fork-removes-parent-worktree.md). One `git worktree remove --force` in the child's job deletes the parent's unsaved files outside its mount. No fault is needed.

| The parent | Cause |
|---|---|
| Is a running job with `--at`, and has added the worktree there | The worktree's `.git` names the job's path. For the child that is its own mount, and for the daemon it is not the parent |
| Has added it with `--relative-paths` | A relative `gitdir` is left alone, and the child's job has the parent's path |

The tester proposes to compare the target with the job path of every other mount on the host, and to resolve a relative `gitdir` against the mount's path.
