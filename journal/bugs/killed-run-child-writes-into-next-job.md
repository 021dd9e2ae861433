# A daemonized child of a killed `run` writes into the next job of the same name

## How it showed

A model tester found it. After SIGKILL of `run --rm --name job`, a child that had called `setsid` wrote by absolute path
into the retry's fork, which saved that.

## Cause

The child survives, its job had no mount namespace, and a generated path followed from the name alone.

## Fix

When the mount of a `run` is removed by anything but that process, the daemon notes its generated path in the runtime
directory, and later mounts of that name get a random suffix. It keeps the newest 1,024 such paths. The child itself
still survives.

## Alternatives and wrong guesses

A suffix for every `run` would cost the hits of build caches that are keyed by path. A namespace for every job needs
user namespaces for callers other than root, and a cgroup needs delegation.

## The same mistake elsewhere

The `discard` of a running job freed its path in the same way. A path that the caller chooses is the caller's to manage.

## Cost

One `lstat` for each generated path.

## Tests

`TestGeneratedPathOfAnInterruptedRunIsNotReused` in `test/recipes`. The tester's reproduction passes now.
