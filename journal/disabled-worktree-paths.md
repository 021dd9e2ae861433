# A snapshot has no usable path of a linked worktree

## Problem

A snapshot held the absolute path of the parent's worktree. Safety then depended on seeing every `git worktree` command, and on a registry of owners on each host, keyed by the file's size and mtime.
Seven repairs of that design left three ways to delete another workspace's files: [a renamed repository](bugs/fork-removes-parent-worktree.md), [a `touch`](bugs/touch-loses-worktree-owner.md), and a rescue.
A model tester showed the last: a rescue inherited the ownership, so `repair` and `remove --force` in it deleted the worktree that the workspace's new mount was using.

## Decision

The saved bytes are safe by themselves. `gitdir` is saved as `/dev/null/tine/OWNER/root/PATH`, or with `upN` in place of `root` for a path that starts N levels above `worktrees/ID`. A `locked` file beside it stops `prune`.
The interception now only makes worktrees usable, so missing it costs a `git worktree repair PATH` and no file. The registry, the search among the host's mounts and the lookup in the daemon's own view are deleted.

| Earlier objection | Answer |
|---|---|
| A path that does not exist breaks a later mount at the same path | The daemon enables it again. It keeps each mtime, and a checkpoint gives the same bytes, so that is not even an unsaved change |
| An owner in the checkpoint gives equal trees different digests | Only for an outside worktree, which is not a part of the tree. One inside the mount is saved relative to its repository with no owner, so the mount's path no longer enters the digest |

## Options that failed on reading git's source

| Option | Why not |
|---|---|
| No lock file | After a missed interception, `prune` deletes the worktree's `HEAD` and index. On another host every nested repository is missed |
| Save `/dev/null` itself, which exists, so that `prune` needs no lock | `prune` deletes entries with equal paths as duplicates. And any script that deletes the listed worktrees would be aimed at `/dev` |
| Keep `..` in the disabled path | A script that normalizes the path would leave `/dev/null` |
| A rescue inherits the worktree unless a live mount uses it | The new mount may be unmounted for the moment, or have the same path in another namespace. So a rescue is like any fork |
| Unlock another workspace's worktree, so that it looks deleted as in 0.3.0 | `repair` and `prune` in a rescue would [lose its index](bugs/list-orphans-rescued-worktree.md). It stays locked while its directory exists, as git keeps it in a copy of a clone, and `remove NAME` drops the record |

## What had to be added

- The lock has the mtime of `gitdir`. With a fixed one, a restore that replaces `gitdir` would find the lock equal in both snapshots, and not write it into a mount that never had it.
- An owner could take back a worktree that a fork has taken over, so the check of the worktree's own `.git` file remains. A read-only or fenced repository does not count, which `statfs` tells.
- An import of a directory disables the paths too. Its forks could otherwise delete the worktrees of the user's own clone.
- Earlier snapshots cannot change. An enabled path that is as the head has it must be from one of them, and the daemon disables it for no owner. A checkpoint leaves it alone.
  The first version did not, and a test showed an unmount's full scan making the mount's workspace the owner.

## Cost

A rescue, and a workspace with a snapshot of an earlier release, need `git worktree repair PATH` once for an outside worktree. So does a nested repository on a host that has not saved it, even at the same path, because no summary says where a snapshot has one.
A tracked test fixture that looks like `worktrees/ID`, with `commondir` and an absolute `gitdir`, is changed by a checkpoint that saves that file. An import from git leaves it alone.

## Tests

`TestSavedFilesLeadToNoWorktree` runs the commands in exports, which no daemon watches. It and `TestRescueKeepsTheOutsideWorktreeOfItsSource` fail on 0.3.0, as do the two tests that were marked.
`TestEnablingAWorktreeIsNoUnsavedChange` and `TestForkOfAnOldSnapshotKeepsTheParentsOutsideWorktree` guard what 0.3.0 already did. Two older tests expected a rescue to inherit: one now runs `repair PATH` there, and the other uses the workspace's own new mount.
