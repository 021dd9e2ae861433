# The mount of a restored workspace sometimes failed with `no_space`

`TestMountOfARestoredWorkspaceCopiesNoLargeDirectory` failed once in CI, with the race detector: the replay copied up 41 files of 1 MiB into a layer of 40 MiB.
100 mounts in a row on a loaded machine did not reproduce it.

**Cause.** A restore or a replay swaps a large directory for a graft only if no process has it open, and `findUsers` counted the worker too. The plan's own lookups make the
lower filesystem populate that directory. The profile service then opens it at intervals from 10 ms, for some microseconds for each file, to see which entries the job has used.
A scan at that moment denied the swap. With that descriptor held for 500 ms, 4 runs of 4 failed with the same message.

**Wrong guesses.** `EINTR` from `flistxattr`, a reused mount id, and a descriptor that a child of the worker holds until its `exec`. The plan's own descriptors are in a private mount, which no table lists.

**Fix.** `findUsers` omits the directories that its own process has open. The worker's watches still count. `TestDirectoryThatOnlyTheDaemonHasOpenIsNotInUse` fails without that.
