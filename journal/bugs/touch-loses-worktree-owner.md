# Two more commands let a fork delete its parent's outside worktree

**Fixed** by [saving the owner in the snapshot](../disabled-worktree-paths.md), and by parsing git's own options. A model tester found it.

**Cause.** The name of the owner file included the mtime of `gitdir`, so a `touch` of that file lost the record, and `repair` and `remove --force` then deleted the worktree of an unmounted parent. And `git -C worktree worktree remove` in a read-only mount was not denied, because the value of `-C` was taken for the subcommand. Releases 0.2.0 and 0.3.0 have both.

**Tests.** `TestForkThatHasTouchedItsFilesKeepsTheParentsOutsideWorktree` and `TestParseSubcommand`.
