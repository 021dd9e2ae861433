# A restore replied before the daemon watched git's new files

A model reviewer found it by delaying the goroutine that renews the watch by 4 s. Two tests of linked worktrees then failed. No failure was seen without that delay.

**Cause.** A restore replaces files in `.git`, and the watch on the new ones was added in the background. A `git worktree` command that came first ran without the rewrite of its `gitdir` files, so it could act on another workspace's worktree.

**Fix.** The restore adds the watch before it replies, if the directories are cached. If they need a fetch, the watch is still added in the background.

**Test.** None fails without the fix unless [that goroutine is delayed](../loosened-tests.md).
