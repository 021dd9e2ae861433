# After a crash of the daemon, one blocked write let other changes succeed past the grace window.

A model tester killed the daemon in a control outage, without the BPF deadline. A job then called `write` from a mapping of an uncached file, as a linker does.
10 s past a grace window of 6 s, `utimes` of a symlink succeeded in 3 of 3 runs, and `truncate` of 55 of 100 closed files in one of them. With 80 such writes, a write to another open file succeeded in 1 of 2 runs.
Release 0.2.0 has no watchdog, and accepts every write here.

**Cause.** The write waits for [the FUSE connection that the watchdog holds](reads-fail-after-daemon-restart.md), and has the lock of its output's inode. Setting that file's flag waits for the lock,
which stalls the walk in `SetFiles`, and symlinks come after that. 64 such files also use up the goroutines of `visitOpenFiles`. The wait ends with the connection, 30 s after the crash, so the deadline must fall within that time.
The gate's 256 locks for leases were shared by inode number too, so a waiting change blocked unrelated files. And in a large layer the other files were flagged only after the open ones.

**Fix.** The change of a file that has a writer runs in a goroutine of its own, and after 5 ms the others go on without it. It still gets the lock before any later write. Symlinks are flagged beside the files,
each file has its own lock in the gate, and a large layer's other files wait at most 0.5 s for the open ones. The blocked write itself, which began in time, still completes.

**Options that lost.** A goroutine for every file raised the time to flag 20,000 files from about 560 ms to about 920 ms on a loaded machine, so a lease now tells first whether a file has a writer; that
measured 400 to 610 ms against 350 to 570 ms. By reasoning, closing the connection when a seal is late would fail the reads of every job on the host.

**Limit.** At most 2,048 changes wait at once, each with a thread, and a blocked write takes up to three of them.

Tests: `TestWatchdogStopsChangesBesideABlockedWrite`, `TestSwitchStopsOtherChangesBesideStalledWrites`. The tester's reproduction passes, with 1 and with 80 writes.
