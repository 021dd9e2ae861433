# A job that writes without a gap gets no checkpoint while any write to its volume is stalled.

The model that made [a freeze wait for stalled writes](freeze-waits-for-store.md) listed this as its cost. The checkpoint gives `unavailable` after 10 s, names the process and loses nothing. Release 0.2.0 saved such a job, by stopping its threads.
A write stalls if its buffer maps a file that the store cannot deliver. So does an io_uring splice from an idle pipe.

**Open.** These were considered, and none was built:

| Option | Why not |
|---|---|
| Freeze all the same | The freeze starts only when that write ends, and holds all other writers until then |
| Use ptrace for this case | It [shortens the job's reads](pause-truncates-dd-output.md), which is a wrong result instead of a delay |
| Hold the inode locks of the busy files, by a splice from an empty pipe into each | It would stall no neighbour and could be ended at any time, so it is the one to try next. It holds no store through a mapping, and removes a file's capabilities |

A mount with `--max-bytes` has a volume of its own, so only its own writes can do this to it.

`TestBusyWriterIsSavedBesideStalledWrite` shows it, and is marked as expected to fail.
