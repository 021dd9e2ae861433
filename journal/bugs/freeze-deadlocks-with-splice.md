# A checkpoint's freeze blocked every write of its host for good, if a job spliced a pipe into a file.

A model tester found this in the new [freeze](pause-truncates-dd-output.md), before any release had it. `build | pv > log` and one checkpoint were enough.

## Cause

`splice` counts as a running write while it sleeps on an empty pipe. `FIFREEZE` waits for running writes, uninterruptibly, and holds the new ones, among them the pipe's producer.
The wrong guess was that every running write ends by itself.

## Fix

If a freeze has not started after 150 ms, the helper looks in `/proc` for threads that sleep in a `splice` into this volume, and interrupts each once with ptrace. In `splice_from_pipe_next` the call
sleeps only before its first byte, so the kernel restarts it with the same arguments, and it then waits for the thaw. A thread that has a tracer gets a signal that it ignores instead.

Not freezing while such a call exists was rejected, because `pv` is nearly always in one, so no busy writer of that host could be saved.

Such a freeze takes 150 ms longer. The other sleepers of this kind:

| Sleeper | Result |
|---|---|
| A splice or write of io_uring or a 32-bit program | The kernel's stack shows it, and it counts as [a stalled write](freeze-waits-for-store.md). A splice that begins after that check is interrupted after 5 s, which io_uring reports as an error |
| A process outside the daemon's PID namespace | It cannot be examined. So a volume is not frozen once fanotify has reported a write of one, and a writer with no gaps gets `unavailable`. Linux 6.1 has no such reports |

`TestFreezeDoesNotWaitForSpliceFromEmptyPipe` shows it, and `TestFreezeDoesNotStartBehindRingSplice` the first row. `TestWriterOutsidePIDNamespaceIsNoticed` covers the second, and fails without its fix. The tester's reproduction passes.
This fix missed [a pipe that another splice feeds](freeze-deadlocks-with-socket-splice.md).
