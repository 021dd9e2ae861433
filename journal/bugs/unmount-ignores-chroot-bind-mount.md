# `unmount` succeeds under a chroot's bind mount, whose next write then fails

## How it showed

A model tester found it. `/srv/job` was bind-mounted at `/rootfs/srv/job`. `unmount` succeeded, and the chroot got
`EROFS`.

## Cause

Any mount point that ended with the mount's path counted as an idle copy. That rule was meant for a container that has
the host's whole tree below a directory.

## Fix

Such a copy is idle only if it is mounted on the same directory, that is, the same filesystem and path within it, as
mountinfo gives them for the parent mounts.

## The same mistake elsewhere

`VisitUnusedCopies`, which replaces idle copies of a dead overlay, shares the rule.

## Cost

One more mountinfo read for each copy with such a suffix.

## Tests

`TestUnmountUnderABindMountLeavesTheOverlayAtItsPath` in `test/e2e`. The tester's reproduction passes now.
