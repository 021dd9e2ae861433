# From a namespace with a private directory, `import` saves the host's directory of that name

## How it showed

A model tester found it. A caller with its own tmpfs at the path, as under `PrivateTmp`, imported another job's files,
and its export went to the host's directory.

## Cause

Only paths inside workspaces were translated.

## Fix

That of [discarded-job-acts-on-parent](discarded-job-acts-on-parent.md). A private directory that is a bind mount is
found through the daemon's own mount of its filesystem. One that the daemon cannot reach is `not_found`.

## Cost

See that entry.

## Tests

`TestPathOfAJobNeverMeansWhatOnlyTheDaemonSees` in `test/recipes`. The tester's reproduction passes now.
