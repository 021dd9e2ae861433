# After a crash of the daemon, one blocked write let other changes succeed past the grace window.

A model tester killed the daemon in a control outage, without the BPF deadline. A job then called `write` from a mapping of an uncached file, as a linker does.
10 s past a grace window of 6 s, `utimes` of a symlink succeeded in 3 of 3 runs, and `truncate` of 55 of 100 closed files in one of them. With 80 such writes, a write to another open file succeeded in 1 of 2 runs.
Release 0.2.0 has no watchdog, and accepts every write here.

**Cause**, by reading. The write waits for [the FUSE connection that the watchdog holds](reads-fail-after-daemon-restart.md), and has the lock of its output's inode. Setting that file's flag waits for the lock,
which stalls the walk in `SetFiles`, and symlinks come after that. 64 such files also use up the goroutines of `visitOpenFiles`. The wait ends with the connection, 30 s after the crash, so the deadline must fall within that time.

**Open, and not tried.** No walker should wait for a file that has a writer. Closing the connection when a seal is late would be simpler, but fails the reads of every job on the host. Flagging symlinks first would cover only those.

**Test**, expected to fail: `TestWatchdogStopsChangesBesideABlockedWrite`.
