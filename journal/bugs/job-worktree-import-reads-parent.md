# A job's `import --git` of a linked worktree saves its parent's commit

## How it showed

A model tester found it. A job of `tine run` committed in a worktree inside its fork, and imported that. The result had
the commit of the parent's worktree.

## Cause

The worktree's `.git` file has an absolute path, which git followed in the daemon's mount namespace.

## Fix

For a caller with another view, the daemon follows `.git` in that view, as a symlink and as a `gitdir:` file, and gives
git the translated directory.

## Alternatives and wrong guesses

Running git in the caller's namespace would run a container's own `git`, and cut it off from the daemon's scratch
directory.

## The same mistake elsewhere

git writes `commondir` as a relative path. Alternates are still read in the daemon's namespace; objects are named by
their hashes, so one can be missing there, but not different.

## Cost

Up to two more translations for such an import.

## Tests

`TestJobImportsItsOwnLinkedWorktree` in `test/recipes`. The tester's reproduction passes now.
