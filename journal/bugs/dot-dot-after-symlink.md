# `discard link/../job` discards another mount than the one that the path names

## How it showed

A model tester found it. With `link -> old/logs`, `cat link/../job/file` read `old/job`, but `import` and `discard` of
that path used `./job`.

## Cause

The command line and the daemon both cleaned the path as text.

## Fix

The command line resolves only a leading `..`, against the physical working directory, and sends the rest as it is. The
daemon's resolver looks up every component up to the last `..`.

## Alternatives and wrong guesses

Resolving in the command line would not help callers of the API, and a stalled mount would block it past `--timeout`.

## The same mistake elsewhere

`--at`, `--default-at` and `--control-socket` used `filepath.Abs`, which also applies `..` to the logical `$PWD`. They
now take the same route. A node's own settings still use it.

## Cost

None for a path without `..`.

## Tests

`TestDotDotFollowsTheSymlinkBeforeIt` in `test/recipes`. One row of `cmd/tine` asserted the cleaning, and now asserts
that `..` is sent. The tester's reproduction passes now.
