# A commit in a fork's linked worktree went into the parent's repository

Found by a model tester. `git worktree add` inside a mount writes an absolute path into the worktree's `.git` file, and
checkpoints saved it.

| Option | Verdict |
|---|---|
| `worktree.useRelativePaths` | No. It sets an extension that git 2.39 rejects |
| Reject the checkpoint, as `import DIR` does | No. The job could save nothing |
| Save a relative path and leave the mount alone | Chosen [later](checkpoint-breaks-worktree-move.md). At first no, because the mount differs from its head for good |
| Rewrite the file in both, with its mtime | Chosen at first. Every git reads a relative `gitdir:` |

A container sees the mount at another path, so the daemon compares no prefix. It takes a target as inside the mount if the
`gitdir` file there points back. That file is not made relative, because git 2.39 would resolve a relative one from its working
directory. The daemon [rewrites it](fork-removes-parent-worktree.md) for `git worktree` in a fork. Checkpoints
of earlier releases keep theirs. The cost is a copy
of each changed directory's listing in a checkpoint, and that [moving a worktree](checkpoint-breaks-worktree-move.md) can break it.

Test: `TestLinkedWorktreeOfAForkCommitsIntoThatFork`, from a container and with a nested repository. The tester's reproduction
passes.
