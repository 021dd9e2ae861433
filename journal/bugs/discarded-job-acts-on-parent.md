# After its discard, a job's `checkpoint` and `restore` act on its parent's mount

## How it showed

A model tester found it. A running attempt was cancelled with `tine discard`. Its next `tine restore` replaced the files
of its parent, and exited with 0.

## Cause

`TranslatePath` returned the untranslated text whenever it could not map it. For the daemon that text is the parent's
path.

## Fix

The daemon resolves a path from the caller's root directory, with the caller's rights, and has no fallback. A selector
that leads to an overlay or placeholder means that mount, by its id once it has lost its path. Any other path is
accepted only if a path of the daemon leads to the same device and inode; otherwise it is `not_found`.

One case is deliberately accepted: a caller to which mount events do not propagate sees the very directory on which the
daemon has mounted. It may select or create a mount there, so that `fork` and `unmount` by path still work for it, but
not import or export.

## Alternatives and wrong guesses

Rejecting only stale layers, placeholders and hidden workspaces would have left every other difference between the two
namespaces silently wrong.

## The same mistake elsewhere

- The old code also fell back if the process that opened the connection had exited. A test showed that such a request
  saved the parent. It is now `failed_precondition`, and a reused process id is told apart by its start time.
- It took the longest mount point for the visible one, which is wrong for a mount hidden by a later one on an ancestor.
  `mounttable.FindVisible` descends as a lookup does.

## Cost

Each path costs a read of `/proc/PID/stat`, and outside a mount one `openat` for each component. A caller in another
namespace also costs one or two mountinfo reads. A caller in a container can no longer name a host path that it does not
see.

## Tests

`TestDiscardedJobCannotReachItsParent`, `TestPathOfAJobNeverMeansWhatOnlyTheDaemonSees` and
`TestPathFromAConnectionOfAnExitedProcessIsRejected` in `test/recipes`. The tester's reproduction passes now.

## A caller that the daemon cannot see

The first version of the fix rejected every path if the daemon's PID namespace hides the caller, which ended `import`
and `export` for a daemon in a container. After that error the Go client now repeats the call with the device and inode
at which each of its paths ends, and the daemon uses its own view if it arrives at the same directory.
`TestCallerOutsideThePIDNamespaceOfTheDaemonUsesSharedPaths` in `test/e2e` covers both outcomes.

## A mount table that changes while it is read

With shared mounts, and the parent unmounted and mounted in a loop, 7 of 1,644 `tine status` calls of four jobs still
selected the parent, and 2 found nothing. mountinfo is read in pages, while propagation moves mounts in and out beneath
the job's fork, so its parent ids can name the wrong mount as the top one. `LookUpVisible` now opens the mount point and
takes its mount id from the kernel. All 1,278 calls of the same run were then right; see also
`TestLookUpVisibleIgnoresOutdatedParents`.
