# One job that waited on a full FIFO failed the checkpoints of every busy writer of its host.

A model tester found this in [the search for stalled writes](freeze-waits-for-store.md), before any release had it. Each checkpoint gave `unavailable` after 10 s.

The search took every thread for stalled whose `/proc` entry showed a write to a descriptor in an overlay of the volume's size. Three kinds of those cannot delay a freeze:

| Thread | Found by | Now | Test |
|---|---|---|---|
| It writes to a FIFO, which takes no freeze protection | The tester | Pipes are skipped | `TestFreezeIgnoresWriteToFullFIFO` |
| It was stopped as its write returned, as by Ctrl-Z, a debugger or `docker pause`. `/proc` goes on showing the call | Reading for the same mistake | Its state or its stack shows the stop | `TestFreezeIgnoresStoppedWriter`, for the signal only |
| It writes to another volume with the same `--max-bytes` | The tester, by reading | Such a volume has one overlay, whose device number is compared | `TestStalledWritePreventsOnlyTheFreezeOfItsOwnVolume` |

The device number alone did not pass the third test: the search then took the call for one of io_uring, because its process had other files in the volume. A known call is now judged by its own descriptor.
The shared volumes of two daemons on one machine are still told apart by size alone.

It costs three more reads of `/proc` for each blocked write. Each test fails without its fix. The tester's reproduction passes.
