# A job of `run` deleted the outside worktree of its mounted parent

A model tester showed two remainders of [the fix for linked worktrees](fork-removes-parent-worktree.md). One `git worktree remove --force` in the child's job deleted the parent's unsaved files outside its mount. No fault was needed.

| The parent | Cause |
|---|---|
| Is a running job with `--at`, and has added the worktree there | The worktree's `.git` names the job's path. For the child that is its own mount, and for the daemon it is not the parent |
| Has added it with `--relative-paths` | A relative `gitdir` was left alone, and the child's job has the parent's path |

The tester proposed to compare the target with the job path of every other mount. That was not built: it misses a parent that has ended, and one in a container. Every check by path has this flaw, because git's files can be the same, byte for byte, in a fork and in a later mount.

**Fix.** A worktree now belongs to the workspace that wrote its `gitdir` file, which `git worktree add`, `move` and `repair PATH` do. A checkpoint records the workspace's id on the host, under the worktree's name and that file's size and stored mtime.
That precedes every fork, and survives forks of forks, restores and restarts. In any other workspace the worktree looks deleted. A rescue inherits the ownership. The check by path remains for files with no record, and a relative `gitdir` that leaves the mount gets both checks.

| Guess | What was wrong |
|---|---|
| The first workspace to save a file owns it | Twelve concurrent jobs that each added the same path in a mount namespace of their own gave two equal files in one tick of the clock. So a file whose ctime equals its mtime makes a further owner |
| A file with no owner belongs to whoever saves it | A restore saves another workspace's file. One with a restore's live mtime is not recorded |
| Put the owner into the checkpoint (not built) | Equal trees of two workspaces would get different digests |
| Compare the mtime with the workspace's creation (not built) | It compares two machines' clocks, and takes an imported repository's worktrees from it |

**Cost.** The first checkpoint or `status` after each such command writes one small file durably. The host keeps the newest 16,384. A fork that continues its parent's work in an outside worktree must run `git worktree repair PATH` before `prune`.

**Tests.** `TestForkAtItsParentsPathKeepsTheParentsOutsideWorktree` fails without the record, and the tester's script passes in its three variants. `TestOutsideWorktreeFollowsRestoresRescuesAndExplicitRepairs` checks that owners keep their worktrees.

[Disabled paths](../disabled-worktree-paths.md) have since replaced this fix.
