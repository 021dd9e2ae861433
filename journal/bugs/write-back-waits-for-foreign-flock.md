# Another program's `flock` on a temporary directory delayed each job by a minute

**Found** by a model tester, in [the lock of the write-back](concurrent-write-backs-discard-output.md). With even a shared `flock` on `TMPDIR`, a job that wrote there took 60 s instead of 0.2 s.

**Cause.** Write-backs excluded each other with `flock` on the directory and its ancestors. Scripts and cleaners of `/tmp` use that lock too.

**Fix.** They use record locks of the open file description, which `flock` does not affect. A directory cannot be opened for writing, so it admits only read locks, but `F_OFD_GETLK` shows those of others.
A write-back locks one byte of its directory and another byte of each ancestor, and then looks for other holders. If it finds one, it withdraws and tries again after a random delay.

| Option | Why not |
|---|---|
| A shorter timeout | A large write-back takes longer than any delay that a user would accept |
| A lock file | It changes the directory's ctime, stays behind, and needs a mode that suits every user |
| An abstract socket | Each network namespace has its own, and it says nothing of nested directories |

**A flaky test, before it failed.** `TestWriteBackWaitsForAnotherInTheSameDirectory` has a simulated clock, so its minute passed at once whenever another test's job had locked `/tmp`. Its paths now start in `/proc/self/fd`, which leaves it no shared ancestor that a job locks.

**Cost.** Two more system calls for each ancestor; not timed. A stopped runner still delays the others by a minute.

**Tests.** `TestWriteBackIgnoresTheFlockOfAnotherProgram` and `TestNestedDirectoriesHaveOneLockHolderAtATime`.
