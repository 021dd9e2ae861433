# Removing the host's directory at a job's path sends the job's writes elsewhere, and `run` still reports success

## How it showed

A model tester found it. While `tine run` showed a fork at its parent's old path, `rmdir` of that empty directory on the
host succeeded. The job's absolute paths then led into the next fork there, and the acknowledged checkpoint lacked those
writes.

## Cause

The kernel protects a mount point only against its own mount namespace. From any other, `rmdir` succeeds and detaches
the mount. The daemon deferred only its own removals.

## Fix

- The daemon anchors each held job path (`internal/host/mount/anchor`). It mounts a private copy of the parent directory
  in its runtime directory, and an empty tmpfs on the job's directory in that copy. The kernel's check is by dentry, so
  `rmdir` and `rename` of the real path get `EBUSY`, and nothing at that path changes. A second tmpfs hides the copy, so
  that `rm -r` of the runtime directory cannot reach users' files.
- An anchor does not stop a removal from a namespace that has no copy of it, and higher ancestors got
  [theirs](renamed-ancestor-bares-job-path.md) only later. So `run`
  keeps descriptors of the job's root, fork and mountinfo, and compares the path with the fork at each mount event,
  every 100 ms, and after the command's exit. On a mismatch it kills the job, saves what the fork has, and exits with
  125. Writes between the event and the kill can still land outside the fork.

## Alternatives and wrong guesses

A bind mount of the directory onto itself is simpler, but it was rejected on paper: renames across it would get `EXDEV`,
it propagates into the running jobs' namespaces, and it cannot reach the directory beneath a parent's live mount. A
tmpfs in place of the parent, inside the job's namespace, would break writes to siblings.

The first test renamed the direct parent to provoke a detachment, and got `EBUSY`: the hiding tmpfs anchors the parent
as well.

## The same mistake elsewhere

A job path inside another workspace depends on that workspace's mount point, which is therefore what is anchored. A job
with no namespace uses the daemon's own mount, which `checkNoOutsideFiles` covers.

## Cost

Three more mounts for each `run` that has a namespace, and one path lookup every 100 ms in `run`. `fork` and `mount` pay
nothing.

## Tests

`TestJobPathCannotBeRemovedOnTheHost` and `TestRunFailsWhenItsPathStopsLeadingToItsFork` in `test/recipes`. The tester's
reproduction passes now.
