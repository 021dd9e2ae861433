# Two more commands let a fork delete its parent's outside worktree

A model tester found it in the last hour of work. No fix was built, for lack of time.

**Cause.** The name of the owner file includes the mtime of `gitdir`, so a `touch` of that file loses the record, and `repair` and `remove --force` then delete the worktree of an unmounted parent. And `git -C worktree worktree remove` in a read-only mount is not denied, because the value of `-C` is taken for the subcommand. Release 0.2.0 has both.

**Test.** `TestForkThatHasTouchedItsFilesKeepsTheParentsOutsideWorktree` is expected to fail.
