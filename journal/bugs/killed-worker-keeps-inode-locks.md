# A worker that was killed during a pause with inode locks never exited, and its job and the host's daemon hung for good.

A model tester found this in the unreleased [inode locks](../inode-lock-pauses.md). It killed the worker while `tine export` wrote into a mount that was being checkpointed.
After 30 s the job and one thread of the worker were still in state D, and no other mount got a checkpoint. A stopped worker ended the same way, by the supervisor's `SIGKILL`.

## Cause

The worker's thread waited uninterruptibly for a lock. `layer-locker` kept that lock until the fanotify group was closed. The group was in the worker's descriptor table, which lives until the last thread has exited. The 10 s timer had died with the worker.

## Fix

The worker no longer has the group. The helper creates it, in a descriptor table that only its main thread uses, and that thread waits for no lock of the overlay from then on. Any of these closes the group:

- The end of the helper's input, which is the normal release.
- The parent-death signal, `SIGKILL`. It follows a worker thread that only waits for the helper, so it comes although other threads cannot exit.
- A POSIX timer that sends `SIGKILL` after 10 s. It needs no running code, so it works if the worker and the helper are both stopped.

The helper also looks up the busy paths now. The tester had noted that such a lookup can wait for a directory that a job has locked while it waits for the store. The worker gives up on the helper after 10 s or with its request, and then holds only opens.

## Rejected by reading

- Only killing the helper, as the tester proposed. A job's `getdents` in a merged directory takes the freed lock and then opens the marked upper directory. It would keep the lock for as long as the group exists, with the worker's thread next in line.
- The group in the helper's shared table. The helper's own threads wait for locks, so a killed helper would have the worker's problem.
- A pipe or a pidfd as the only sign of the worker's death. Neither fires while one of its threads is in state D.

## Cost

`BenchmarkWriterStall` with no gap shows none: in two alternating runs of 15 captures, the median stall was 20.5 and 20.8 ms, against 19.8 and 20.5 ms before.
A pause that holds only opens still keeps its group in the worker, as in 0.2.0. It takes no lock, so no thread of the worker waits uninterruptibly for it.

## Tests

`TestInodeLocksEndWithWorkerThatWaitsForOne` has the job's listing in line before the worker's thread. `TestInodeLocksEndAtTimeoutWhileProcessesAreStopped` stops the helper. Both hung without the fix.
The tester's script passes with `SIGKILL` and with `SIGSTOP`.
