# A job unmounts its workspace in its own namespace and writes, and the checkpoint succeeds without those files

## How it showed

A model tester found it. The file stayed in the directory beneath the daemon's mount.

## Cause

The daemon looked for outside files only if its own namespace had lost the mount.

## Fix

Each checkpoint also reads the directory beneath the mount, and fails with `failed_precondition` while that has an
entry. The daemon keeps it open from the fork on; a new worker reaches it through a copy of the parent mount. Writes
into a filesystem that the job itself mounts over the path stay invisible to the daemon, though `run` notices such a
mount at a job path.

## Alternatives and wrong guesses

Inspecting the job's namespace would miss a writer that has exited. Copying the parent mount at each checkpoint would
take the lock of all mount namespaces.

## The same mistake elsewhere

The check also covers a namespace that never got the mount, and a shell that was in the directory before the mount. The
daemon itself could create a job path beneath a mount that was still being made, and no longer does.

## Cost

One descriptor for each mount, and one `getdents` for each checkpoint.

## Tests

`TestCheckpointFailsWhileFilesAreBeneathTheMount` in `test/recipes`. The tester's reproduction passes now.
