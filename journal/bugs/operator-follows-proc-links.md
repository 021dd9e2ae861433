# An operator reads and writes below another user's private directory through `/proc/PID/cwd`

## How it showed

A model tester found it. A member of the operator group imported, and exported into, the working directory of another
user's process, which it could not enter itself.

## Cause

`Identity.Do` changed only the filesystem ids. That leaves `CAP_SYS_PTRACE`, which guards the links of `/proc`.

## Fix

`Do` clears the thread's effective capabilities. Callers' directories are opened with `RESOLVE_NO_MAGICLINKS`, missing
ones are created from descriptors, and the resolver follows no symlink of procfs. This holds for root too, for whom
`/proc/self` meant the daemon.

## Alternatives and wrong guesses

Dropping the capabilities is not enough: a thread may always follow its own process's links, so `/proc/self/fd/N`
reached every directory that the daemon had open. The test shows that with a directory of its own.

The first version also rejected the daemon's own scans of an open directory, which broke the rescue of a whole mount.
`NewScan` now accepts those as root; the paths of root's calls have passed the resolver before.

## The same mistake elsewhere

Mount paths, control sockets, job paths and selectors go through the same two functions. A directory of procfs is
rejected as a source, since `/proc/self/fd` would list the daemon's files. git runs as a separate process of the
caller's user.

## Cost

Three more system calls for each `Do` of a user other than root.

## Tests

`TestNoLinkOfProcIsFollowed` in `internal/localdir`. The tester's reproduction passes now.
