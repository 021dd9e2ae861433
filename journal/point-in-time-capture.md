# Point-in-time capture, and avoiding the freeze

## Problem

A checkpoint must be one instant's state, and should stall writers for under 50 ms at p99. Prototype figures: copying with no pause
gave 0 of 6 consistent images and a freeze 6 of 6; freeze and thaw took 4 ms, at worst 100, and 276 with 100 MB dirty.

## First version (ddb88ab)

Scan, and accept the result if no event arrived and no changed file was open for writing. Otherwise sync, copy what is idle,
freeze, and copy the rest. Captures in a tight loop stalled a busy writer for 6 ms at p50 and 28 at p99, so this looked finished.

It was not. In the comparison of layer designs, a checkpoint of a job with an open log took 122 to 152 ms at p50, against 7 to 9
without one. With 200 ms between captures the stall benchmark gave 126 ms too. The explanation that fits: a freeze takes three
per-CPU semaphores in turn, each waits for an RCU grace period unless it was released moments ago, and writers are blocked
from the first on. The tight loop had hidden that. Most agents keep a log open.

## Second version (5ab5b6d)

- Validation is a second scan that equals the first. Unlike "no event", it ignores writes to excluded paths, and notices stores
  through mappings.
- Open files of up to 4 MiB in all are copied with no freeze. `SEEK_DATA` waits for a write in progress, and starting writeback
  write-protects mapped pages, so every later write changes the ctime first. A page fault or direct write already under way can escape that,
  so the file is read twice and stays unsaved until it is closed or frozen.
- A small capture retries for 15 ms before it freezes.

| Loaded shared machine | Capture p50 | Stall p50 | Stall p99 |
|---|---|---|---|
| Open log, first version (in the design comparison, with its sync) | 122–152 ms | | |
| Open log, second version (the same) | 5.8 ms | | |
| A line every 10 ms, waiting for the writeback to finish (two runs) | 1.8–2.7 ms | 0.08 ms | 4–242 ms |
| A line every 10 ms, only starting it (two runs) | 0.7–1.0 ms | 0.08 ms | 0.2–1.0 ms |
| A writer that never pauses | 121 ms | 75 ms | 113 ms |

The last row misses the target. Its time does not depend on copying (1 MiB). `rcu_expedited` should shorten it, but is a machine-wide
setting and was not tried.

On a quiet machine the last row is 36 to 41 ms at p50, and 50 to 54 ms for the worst of 15, over three runs. Two grace periods are the floor of a freeze. Two ways around it were
rejected on paper. Accepting a file that only grew between two reads is wrong for a writer that sets a flag, appends and clears the flag. One `O_DIRECT` read holds
the inode lock and so is atomic against `write`, but not against stores through a mapping, and it serves only one busy file.

A large open file is frozen once and then trusted: the freeze write-protects its pages, so an unchanged signature proves unchanged content.
An idle database therefore costs a checkpoint nothing.

## A test that could not fail

With the second scan removed, the concurrent tests still passed, because copying a file validates it as well. A variant with
symlinks caught the mutation in two runs of three. `TestWritesBetweenTwoNamesOfOneScanAreSavedTogether` writes from inside the scan,
and caught it in three of three.
