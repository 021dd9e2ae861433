# Through an absolute symlink, a job's `import` saves its parent's files, and its `export` writes into the parent

## How it showed

A model tester found it. A workspace had `latest -> $PWD/build/out`. In a `tine run` of it, `tine import ./latest` saved
the parent's output.

## Cause

Only the text of the path was translated. The daemon then followed the symlink in its own namespace.

## Fix

`localdir.Resolver` walks the path from `/proc/PID/root`, and restarts there at an absolute symlink. The result has no
symlink, and is mapped as in [discarded-job-acts-on-parent](discarded-job-acts-on-parent.md).

## Alternatives and wrong guesses

`openat2` with `RESOLVE_IN_ROOT` does this for a path that exists. It cannot say where a dangling symlink ends, and the
target of an export is usually missing.

## The same mistake elsewhere

An import also descends into mounts below its directory, so a job that imported an ancestor of its path read its parent.
That is now `failed_precondition` whenever the mounts below the source differ between the two views.
A `gitdir:` file had the same fault: see [job-worktree-import-reads-parent](job-worktree-import-reads-parent.md).

## Cost

See that entry.

## Tests

`TestAbsoluteSymlinkOfAJobLeadsIntoItsOwnFork` in `test/recipes`, and `TestResolverFollowsSymlinksInsideItsRoot` in
`internal/localdir`. The tester's reproduction passes now.
