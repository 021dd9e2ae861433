# In a fork, `git worktree repair` and then `git worktree remove --force` delete the files of the parent's linked worktree.

A model tester showed it with a parent that was mounted where the fork's job could write. Unsaved files of that worktree are lost.
After the `repair`, the parent's commits also go into the fork. Once the parent's path is gone, `git worktree prune` breaks the fork's own worktree.

**Cause.** A checkpoint makes [the worktree's `.git` file relative](fork-commits-into-parent-worktree.md), but the repository's `gitdir` file keeps the parent's absolute path, as in a copy of a clone.
`repair` without a path points the worktree there at the fork's repository, and `remove` then takes it for the fork's own.

**Open, and not tried.** git 2.39 resolves a relative `gitdir` file from its working directory, and an absolute one depends on where each container sees the mount.

**Test**, expected to fail: `TestRemovingARepairedWorktreeInAForkKeepsTheParentsFiles`.
