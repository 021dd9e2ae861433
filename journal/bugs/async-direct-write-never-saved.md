# A direct write that was in flight during one checkpoint was in no later one

Found by a model tester, in 5 of 5 runs. A job had a large file open with a buffered descriptor, and wrote 200 MiB to it through an `O_DIRECT` descriptor that only its io_uring held.
Linux AIO does the same if the job clears the flag after the submission. The checkpoint after the write's end succeeded without it.

A direct write sets the ctime when it starts. The capture saw only a buffered descriptor in `/proc`, concluded that no write could be pending, and committed the file's signature as saved.

| Option | Result |
|---|---|
| Read every open file at every checkpoint | Right, but an idle database of 1 GiB then costs each autosave several whole reads |
| Read it again after its close | The job can keep it open after the write has ended |
| Wait for an event | AIO sends none at a completion, and io_uring sends one only on the overlay |
| Freeze the volume | It waits for such writes, but stalls every mount for about 0.1 s |
| `fallocate`, `truncate` or the immutable flag | Each waits for direct writes, and changes the ctime |
| `EXT4_IOC_MOVE_EXT` with an invalid range | Chosen. It takes the inode lock, waits for direct writes, and then fails with no change |

The capture makes that call before it reads a file that it is about to trust. If it cannot, as with no free inode for the donor file, the file is read again at the next checkpoint.
That order is no documented contract. The kernel's source has it before and after the recent rewrite of that function, and the test shows it on Linux 7.3; it has not run on older kernels.

The source also showed two traps. Recent kernels reject an empty donor before the wait, with the same `EINVAL`. And a length of 0 is not harmless: the range check underflows, and extends it to the file's end.
So the call uses a donor of one byte, and a start that no file can have.

The wait cost 36 µs at the median of 2,000 calls with nothing in flight, for each open file of a capture that has over 4 MiB of them. The checkpoint now also waits for the write itself, and includes it.

Test: `TestDirectWriteInFlightIsSaved` stalls the write by freezing the host's disk. It fails if only the ioctl is left out.
