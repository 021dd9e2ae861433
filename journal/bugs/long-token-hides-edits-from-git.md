# After git had run with a few volumes, git in a fork missed edits

Found by a model tester. git ran in a container with three volumes inside the worktree. In a fork of the next checkpoint,
`git status` was empty, `git commit -a` committed old bytes, and `git pull` overwrote an edit.

## Cause

An fsmonitor token carries the worktree's mount points. The daemon issued tokens of up to 22 KiB, and read at most 256 bytes of
one from an index. The checkpoint therefore saved no record of changes, which alone would only have cost time. But the fork took
"cannot read the token" for "has no token", and left the tracked files out of its reply, because git without a token checks them by itself.

## Fix

One limit now serves both the issuer and the reader. A reply for unknown changes always names every tracked top-level path,
so it no longer depends on a guess about what git has loaded. That guess was also wrong if another git rewrote the index without
a token between the first git's load and its query. Checkpoints that were saved without a record are handled by the same reply.

Test: `TestForkSeesEditsAfterGitRanWithManyVolumes`, which fails on 8467e9d with both versions of git. The tester's reproduction passes.
