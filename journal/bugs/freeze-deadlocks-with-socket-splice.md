# A checkpoint's freeze blocked every write of its host for good, if one splice fed the pipe that another spliced into a file.

A model tester found this in [the fix for a single splice](freeze-deadlocks-with-splice.md), before any release had it. A build wrote to a socket, and two stages like `pv` carried that to a log.

## Cause

A splice from a socket keeps its pipe's mutex while it waits for data. The second splice counts as a running write, and waits for that mutex, where no interrupt reaches it. The build waits for the thaw, so no data comes.
The wrong guess was that a splice which has moved nothing always sleeps interruptibly.

## Fix

When a splice into the volume sleeps uninterruptibly, and not for the thaw, the helper also interrupts each `splice` or `sendfile` that has the same pipe at either end. Pipes are compared by device and inode, so a FIFO is found in any namespace.
A socket with a timeout fails an interrupted call with `EINTR`; on amd64 the helper makes the kernel repeat it. Calls of io_uring and of 32-bit programs are found by their stack, and interrupted only after 5 s. That branch has no test.

Refusing the freeze was rejected: such a pipeline waits nearly all the time, and until its first interrupt the second stage looks like any splice from an empty pipe.

## Cost

Such a freeze starts up to three rounds of 150 ms later. On arm64, or under a debugger, a first stage whose socket has a timeout sees `EINTR`.

`TestFreezeDoesNotWaitForSpliceFromLockedPipe` starts the stages in both orders, and fails in both without the fix. The tester's reproduction passes.
