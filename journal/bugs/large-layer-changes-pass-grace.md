# `chmod`, `utimes` and `truncate(2)` succeeded in a large layer that was reported as read-only, until the switch had flagged their file.

The manual listed it as a limit, and a model developer checked it against the promises. It breaks the one that writes continue only within the grace window, for a layer that is
too large for the window: over a million files with the default. In a fenced mount it lasted for the walk of any layer with over 1,000 files.

**Cause.** While a file is open for writing, the kernel rejects a read-only remount with `EBUSY`. The switch then rejects opens through fanotify, and flags one file after another. Those three calls need no open.

**First attempt.** The switch begins earlier for a larger layer, by up to half of the window, and [the BPF deadline](../bpf-deadline.md) stops these calls at any size. But a daemon that could not load the programs went on without them.

**Without BPF the walk cannot be avoided.** By reasoning: fanotify has no permission event for a change of mode or times, a freeze would hold the flags too, and a switch that waits for the walk stops no change sooner.
The changes stay local, and are saved only under a valid lease.

**Fix.** [The BPF deadline is required](no-process-enforces-grace.md) by default. With it the number of files no longer makes the switch begin early. With `bpf_deadline = false`:

- The mount is reported as `writable` until the walk has ended. A mount that was read-only before a worker's restart keeps its state during the repeated walk.
- The lead follows each layer's own count of files, up to 3/4 of the window. At 30 µs a file, the default window covers 2.7 million instead of 1.7.

| Option | Why it lost, by reasoning |
|---|---|
| No bound on the lead | Renewals can be 1/8 of the window apart, so a longer lead would make the mounts of a healthy host read-only |
| The higher bound for the whole estimate | That counts the files and dirty data of every layer. One large job would shorten every other job's window |
| Let the switch return only after the walk | The supervisor would find the mount overdue, kill the worker and begin the walk again |

**Tests.** In the guests, `TestDeadlineStopsChangesBeforeALargeLayerIsFlagged`. Without BPF, `TestLargeLayerIsReportedAsFencedOnlyOnceNoChangeSucceeds`, `TestLargeLayerReportsItsUnflaggedFiles`, `TestWalkIsEstimatedByTheLayersOwnFiles` and `TestWalkOfALargeLayerBeginsBeyondHalfOfTheWindow`.
