# A job can write into workspaces that were mounted after its start

## How it showed

A model tester found it. With shared mounts, a job of `tine run` overwrote a file of a fork that was made while it ran.

## Cause

The job's namespace is a slave of the host's, and workspaces were hidden only once, at its start.

## Fix

After it attaches an overlay, the daemon enters the namespace of each running job, which it finds through the children
of that job's `run`, and covers the copy with an empty, read-only tmpfs. It skips the namespace that asked for the
mount, so a job still sees its own `tine fork`. That left [an interval](new-mount-briefly-visible-to-job.md) and
[nested namespaces](sandboxed-job-sees-later-workspace.md), so the cover now precedes the overlay.

## Alternatives and wrong guesses

A private namespace would cut jobs off from automounts and from their own forks, and would leave them the writable
directory beneath each later mount. `run` cannot do the hiding, because a Go process cannot join a user namespace.

## The same mistake elsewhere

An overlay that returns after an aborted unmount or a restart is covered in the same way.

## Cost

A fork or mount starts one short thread for each running job that has a namespace. With no such job it pays nothing.

## Tests

`TestLaterWorkspaceIsHiddenFromARunningJob` in `test/recipes`, as root and as another user. The tester's reproduction
passes now.
