# A job that stores through a mapping without a gap gets no checkpoint while any write to its volume is stalled.

The model that made [a freeze wait for stalled writes](freeze-waits-for-store.md) listed this as its cost, for every job that writes without a gap. The checkpoint gives `unavailable` after 10 s, names the process and loses nothing. Release 0.2.0 saved such a job, by stopping its threads.
A write stalls if its buffer maps a file that the store cannot deliver. So does an io_uring splice from an idle pipe.

**Fixed for system calls.** A pause now [holds the inode locks of the busy files and directories](../inode-lock-pauses.md), which no other mount can prevent. `TestBusyWriterIsSavedBesideStalledWrite` covers buffered, direct and io_uring writes, renames and symlinks. Its `pwrite` case fails with a freeze in place of the locks.

**Open** for the jobs that [still need the freeze](../inode-lock-pauses.md#what-still-needs-the-freeze).

| Option | Why not |
|---|---|
| Freeze all the same | Built, as the first design. The freeze starts only when that write ends, and [held all other writers for 25 s](freeze-waits-for-store.md) |
| Use ptrace for this case | Built, in release 0.2.0. It [shortens the job's reads](pause-truncates-dd-output.md), which is a wrong result instead of a delay |
| The inode locks | Built. A page fault takes none. With only them, [7 of 10 checkpoints](late-stall-holds-freeze.md) of such a job failed |

A mount with `--max-bytes` has a volume of its own, so only its own writes can do this to it.

The test's `mapping` case shows the rest, and is marked as expected to fail.
