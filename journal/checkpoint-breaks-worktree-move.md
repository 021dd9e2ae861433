# After a checkpoint, a linked worktree that `mv` or git 2.39's `git worktree move` moves to another depth loses its repository until its `.git` file is repaired

**Found** by a model tester who tried to break [the fix](fork-commits-into-parent-worktree.md) that makes a worktree's `gitdir:` relative. git then says "not a git repository". No file is lost, and after `git worktree move`, `git worktree repair` helps. 0.2.0 did not have this fault.

**Cause.** A relative path depends on the worktree's depth. git 2.39 assumes an absolute one, and does not rewrite the `.git` file in a move. git 2.56 rewrites it.

**Open.** Undoing the fix would let a fork commit into its parent again, silently, which is worse. These were compared by reading:

| Option | Why not |
|---|---|
| Save the relative path, and keep the absolute one in the mount | A capture takes a moved directory from the head without reading it, so forks would get the wrong depth. The next `tine mount` has the relative path anyway |
| Repair the file at the next checkpoint | The job's next git command comes first |
| Save the absolute path, and rewrite it in each new mount | Each fork would search for such files, and start with unsaved changes |

**Test**, expected to fail: `TestLinkedWorktreeCanBeMovedAfterACheckpoint`. The tester's reproduction is not fixed.
