# An older daemon ignores new fields, so `import --detached` moves the trunk

## How it showed

A model tester found it. Between the installation of a package and the restart of a 0.1.0 daemon, `--detached`,
`--advance` and the deletion of `run --rm` were dropped, with exit status 0.

## Cause

The binary encoding of protobuf skips unknown fields.

## Fix

The Go client sends JSON, in which every release has rejected unknown fields, and reports that as `unsupported`. Only
listings, status, diffs and streams stay binary, as long as they use no field that 0.1.0 lacks. The daemon now rejects
an unknown binary field too.

## Alternatives and wrong guesses

Asking for the daemon's version first costs a call, races with an upgrade, and is not allowed on a control socket. `run`
gets no fallback for 0.1.0, which would silently lose the job's path: it fails until the daemon has restarted.

## The same mistake elsewhere

The streams and listings have gained no request field since 0.1.0.

## Cost

JSON encoding of small messages on both sides of each mutating call; not measured.

## Tests

`TestOldDaemonIgnoresNoField` in `client`, and `TestOversizedRequestAndUnknownFieldAreRejected` in `test/e2e`. The
tester's reproduction passes now.
